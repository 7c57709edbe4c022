/* Moving a record: take it at the sender, land it at the receiver, then clear or undo it at the sender. */

inline drop(p) {
  p.job = 0; p.leg = 0; p.from = 0; p.rec = 0; p.version = 0; p.stamp = 0; p.kept = 0; p.answers = 0;
  p.taken = 0; p.awaited = 0; p.intact = 0; p.own = 0
}

#define AWAITS_DRAIN(s, e) \
  (intent[e].kind == HANDOFF -> intent[e].step == CLOSED && intent[e].to != (s) \
                              : intent[e].kind == READMIT && intent[e].step == DRAINED(s) - 1)

#define IN_A_PASS(e) (intent[e].kind == SUSPEND && (intent[e].step == CAUGHT || intent[e].step == RESUMED))

/* The stamp is read in the same transaction as the record. */
inline take(p, what, sender) {
  p.job = what; p.leg = TAKEN; p.from = sender;
  p.rec = st[sender].rec; p.version = st[sender].version; p.stamp = st[sender].stamp;
  if
  :: what == SHIP && intent[st[sender].readmit].kind != SUSPEND ->
     p.awaited = intent[st[sender].readmit].step == SHIPPED(sender) - 1
  :: what == SHIP && IN_A_PASS(st[sender].readmit) -> p.awaited = 1; p.taken = intent[st[sender].readmit].step
  :: what == DRAIN ->
     findDue(sender); p.answers = due; p.awaited = AWAITS_DRAIN(sender, EPOCH(sender));
     if
     :: REJECTS && sender == NEW && st[NEW].reconciling && !st[NEW].doubt ->
        p.intact = st[NEW].settled + 1
     :: else
     fi;
     if :: p.awaited || (slow.sql && (due & SLOW_READ)) -> p.taken = EPOCH(sender) :: else fi
  :: else
  fi
}

/* It answers that write alone, and nobody looks at the sender again before it lands. */
inline writeOwn(p, writer) {
  write(writer);
  p.job = DRAIN; p.leg = TAKEN; p.from = writer; p.own = 1;
  p.rec = st[writer].rec; p.version = st[writer].version; p.stamp = EPOCH(writer); p.answers = BIT(newest)
}

#define CAN_WRITE_OWN(s) (OWN && newest <= WRITES && SERVING(s) && !st[s].alone)
#define CAN_DRAIN(s) (CAN_TAKE(s) && st[s].outbox)
#define CAN_COPY     (SERVING(OLD) && (!st[OLD].alone || BROKEN(COPY_WHILE_ALONE)) && !st[NEW].copied)

#define TO(p) st[OTHER(p.from)]
#define STAMP(p) (BROKEN(LATE_STAMP) -> st[p.from].stamp : p.stamp)
#define ACCEPTS(p) \
  (AT(OTHER(p.from), MIRROR(STAMP(p))) || (p.own && BROKEN(OWN_AT_ANY_FENCE)) || \
   (p.job == COPY && (BROKEN(NO_COPY_FENCE) || (BROKEN(COPY_WHILE_ALONE) && VALID(NEW)))))

#define NEWER(p) (p.version > TO(p).version)
#define WINS(p) \
  (p.job == COPY -> !TO(p).rec || BROKEN(NO_COPY_GUARD) || (BROKEN(NO_TOMBSTONE) && TO(p).rec == TOMBSTONE) : NEWER(p))

/* The mark is tested first: an undo lands at a higher version, and must not let in the write that it undid. */
#define MARKED(p) \
  ((BROKEN(NO_REFUSED_LOWER) -> p.version == TO(p).refused : p.version <= TO(p).refused) && \
   (NEWER(p) || !BROKEN(HIGHER_BEATS_REFUSED)) && !(p.own && BROKEN(OWN_PAST_REFUSED)))

/* A store in doubt may have lost an acknowledged write, so its record is nothing to go back to unless the parcel shows it. */
#define INTACT(p) (p.intact && (st[OLD].version + 1 >= p.intact || BROKEN(INTACT_AT_ANY_VERSION)))
#define MAY_REJECT(p) (p.job == DRAIN && !p.own && p.from == NEW && (!st[OLD].doubt || INTACT(p) || BROKEN(REJECTS_IN_DOUBT)))

inline reject(p) {
  if
  :: p.version > st[OLD].refused && !BROKEN(NO_REFUSED_MARK) -> st[OLD].refused = p.version
  :: else
  fi;
  p.leg = REJECTED; p.rec = st[OLD].rec; p.kept = st[OLD].version; p.answers = 0; p.taken = 0; p.awaited = 0
}

inline land(p) {
  if
  :: ACCEPTS(p) && !MARKED(p) && (!p.own || NEWER(p)) ->
     if
     :: WINS(p) ->
        assert(overwrote_newer || p.version >= TO(p).version);
        TO(p).rec = p.rec; TO(p).version = p.version
     :: else
     fi;
     p.rec = 0; p.intact = 0; p.leg = LANDED;
     if
     :: p.from == OLD || BROKEN(ACK_BEFORE_CLEAR) || (p.own && BROKEN(OWN_ACK_BEFORE_CLEAR)) ->
        due = p.answers; p.answers = 0; answer(due, p.taken)
     :: else
     fi;
     if
     :: p.job == DRAIN -> if :: p.from == OLD -> p.stamp = 0 :: else fi
     :: p.job == COPY -> st[NEW].copied = 1; drop(p)
     :: p.job == SHIP ->
        if
        :: p.awaited && !p.taken -> advance(p.stamp, SHIPPED(p.from))
        :: p.awaited && p.taken -> advance(p.stamp, p.taken + 1)
        :: else
        fi;
        drop(p)
     fi
  :: ACCEPTS(p) && MARKED(p) && MAY_REJECT(p) -> reject(p)
  :: else ->
     if :: BROKEN(ACK_ON_HIGHER) && TO(p).version > p.version -> due = p.answers; answer(due, p.taken) :: else fi;
     drop(p)
  fi
}

/* The old store's entries are removed unchecked. The new store's rounds answer only here, and only at the same stamp. */
inline clear(p) {
  if
  :: p.from == OLD || st[NEW].stamp == p.stamp || BROKEN(NO_CLEAR_STAMP) ->
     if
     :: st[p.from].outbox <= p.version -> st[p.from].outbox = 0; st[p.from].settled = 0
     :: REJECTS && p.from == NEW && st[NEW].outbox > p.version && st[NEW].settled < p.version -> st[NEW].settled = p.version
     :: else
     fi;
     due = p.answers; answer(due, p.taken);
     if
     :: p.awaited && AWAITS_DRAIN(p.from, p.taken) ->
        intent[p.taken].step = (intent[p.taken].kind == HANDOFF -> READY : DRAINED(p.from))
     :: else
     fi
  :: else
  fi;
  drop(p)
}

#define UNDOES(p) \
  ((VALID(NEW) || BROKEN(NO_UNDO_VALID)) && (st[NEW].stamp == p.stamp || BROKEN(NO_UNDO_STAMP)) && \
   (st[NEW].version == p.version || BROKEN(NO_UNDO_VERSION)) && st[NEW].outbox)
#define LOGGED(p, v) \
  (BROKEN(LOGS_LAST_ONLY) -> v == p.version : v <= p.version && (v > p.kept || BROKEN(LOGS_ALL)))

inline undo(p) {
  if
  :: UNDOES(p) ->
     for (n : 2 .. WRITES + 1) {
       if
       :: (writtenOn[NEW] & BIT(n)) && LOGGED(p, written[n]) ->
          assert(acked_undone || !(seen & BIT(n)));
          if :: SAME_RUN(NEW, EPOCH_OF(written[n])) || BROKEN(REFUSES_ANY_RUN) -> undone = undone | BIT(n) :: else fi
       :: else
       fi
     }
     st[NEW].rec = p.rec; st[NEW].settled = st[NEW].version;
     st[NEW].version = (BROKEN(UNDO_IN_OLD_EPOCH) -> st[NEW].version + 1 : NEXT_VERSION(NEW, EPOCH(NEW)));
     st[NEW].outbox = st[NEW].version;
     if :: slow.fetched && slow.store == NEW && p.version > p.kept -> slow.spoiled = !BROKEN(NO_READ_RETRY) :: else fi
  :: else
  fi;
  drop(p)
}

/* What the old store wrote before the new one became its mirror is the copy's to bring. An emptied old store is sent even what nobody wrote. */
#define TO_BE_FILLED (!st[OLD].version && !BROKEN(NO_FILL))
#define LISTED(s) (EPOCH_OF(st[s].version) >= ((s) == OLD -> layout : 1) || ((s) == NEW && TO_BE_FILLED))
#define RECONCILING(s, e) (VALID(s) && st[s].readmit == (e) && st[s].reconciling)

/* An executor goes on to ship even where the old store, in doubt, has failed the new one's drain. */
#define CAN_SHIP(s) \
  (RECONCILING(s, st[s].readmit) && LISTED(s) && \
   (intent[st[s].readmit].kind == SUSPEND -> s == OLD && intent[st[s].readmit].step >= CAUGHT && TO_BE_SENT(st[s].readmit) \
                                          : intent[st[s].readmit].step >= DRAINED(OLD)))

/* The second pass of a catch-up lists only what was written during the first. */
#define TO_BE_SENT(e) (LISTED(OLD) && (intent[e].step != RESUMED || EPOCH_OF(st[OLD].version) >= (e)))

/* A suspension's first step is in the old store, and its fences are yet to rise. */
#define EXCUSED (VALID(OLD) && (BROKEN(ACK_BEFORE_FENCE) -> lastSuspension : st[OLD].readmit) > EPOCH(OLD))

#define MINE parcel[me]

/* The old store's entry is cleared late. Meanwhile the agent that landed it knows that this very version is settled. */
#define HAS_LANDED(v) (MINE.own && MINE.leg == LANDED && MINE.from == OLD && (MINE.version == (v) || BROKEN(LANDED_ANY_VERSION)))

/* The rounds of every agent and executor, the copy, and reconciling, any number of times. */
proctype Courier(byte me) {
  do
  :: d_step { me == 0 && CAN_TAKE(OLD) && !st[OLD].outbox -> findDue(OLD); answer(due, EPOCH(OLD)) }
  :: d_step { me == 0 && SUSPENDS && EXCUSED -> findDue(OLD); answer(due, EPOCH(OLD)) }
  :: d_step { me == 0 && CAN_TAKE(NEW) && !st[NEW].outbox -> findDue(NEW); answer(due, EPOCH(NEW)) }
  :: d_step { !MINE.job && CAN_DRAIN(OLD) -> take(MINE, DRAIN, OLD) }
  :: d_step { !MINE.job && CAN_DRAIN(NEW) -> take(MINE, DRAIN, NEW) }
  :: d_step { !MINE.job && CAN_WRITE_OWN(OLD) -> writeOwn(MINE, OLD) }
  :: d_step { !MINE.job && CAN_WRITE_OWN(NEW) -> writeOwn(MINE, NEW) }
  :: d_step { SERVING(OLD) && HAS_LANDED(st[OLD].version) -> observe(st[OLD].rec, seen) }
  :: d_step { slow.fetched && slow.store == OLD && !slow.list && HAS_LANDED(written[slow.rec]) -> answerSlowRead() }
  :: d_step { !MINE.job && CAN_COPY -> take(MINE, COPY, OLD) }
  :: d_step { !MINE.job && CAN_SHIP(OLD) -> take(MINE, SHIP, OLD) }
  :: d_step { !MINE.job && CAN_SHIP(NEW) -> take(MINE, SHIP, NEW) }
  :: d_step { MINE.leg == TAKEN -> land(MINE) }
  :: d_step { MINE.leg == TAKEN && rejects < REJECTS && ACCEPTS(MINE) && NEWER(MINE) && MAY_REJECT(MINE) ->
              rejects++; reject(MINE) }
  :: d_step { MINE.leg == LANDED -> clear(MINE) }
  :: d_step { MINE.leg == REJECTED -> undo(MINE) }
  :: d_step { MINE.job -> drop(MINE) }
  od
}
