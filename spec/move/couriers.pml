/* Moving a record: take it at the sender, land it at the receiver, then clear or undo it at the sender. */

inline drop(p) {
  p.job = 0; p.leg = 0; p.from = 0; p.rec = 0; p.version = 0; p.stamp = 0; p.kept = 0; p.answers = 0
}

/* The stamp is read in the same transaction as the record. */
inline take(p, what, sender) {
  p.job = what; p.leg = TAKEN; p.from = sender;
  p.rec = st[sender].rec; p.version = st[sender].version; p.stamp = st[sender].stamp;
  if :: what == DRAIN -> findDue(sender); p.answers = due :: else fi
}

#define CAN_DRAIN(s) (CAN_TAKE(s) && st[s].outbox)
#define CAN_COPY     (SERVING(OLD) && (!st[OLD].alone || BROKEN(COPY_WHILE_ALONE)) && !st[NEW].copied)

#define TO(p) st[OTHER(p.from)]
#define STAMP(p) (BROKEN(LATE_STAMP) -> st[p.from].stamp : p.stamp)
#define ACCEPTS(p) \
  ((AT(OTHER(p.from), MIRROR(STAMP(p))) && SAME_LAYOUT(NEW, p.stamp)) || \
   (p.job == COPY && (BROKEN(NO_COPY_FENCE) || (BROKEN(COPY_WHILE_ALONE) && VALID(NEW)))))

#define NEWER(p) (p.version > TO(p).version)
#define WINS(p) \
  (NEWER(p) || (p.job == COPY && (BROKEN(NO_COPY_GUARD) || (BROKEN(NO_TOMBSTONE) && TO(p).rec == TOMBSTONE))))

/* The mark is tested first: an undo lands at a higher version, and must not let in the write that it undid. */
#define MARKED(p) \
  ((BROKEN(NO_REFUSED_LOWER) -> p.version == TO(p).refused : p.version <= TO(p).refused) && \
   (NEWER(p) || !BROKEN(HIGHER_BEATS_REFUSED)))

/* A store in doubt may have lost an acknowledged write, so its record is nothing to go back to. */
#define MAY_REJECT(p) (p.job == DRAIN && p.from == NEW && (!st[OLD].doubt || BROKEN(REJECTS_IN_DOUBT)))

inline reject(p) {
  if
  :: p.version > st[OLD].refused && !BROKEN(NO_REFUSED_MARK) -> st[OLD].refused = p.version
  :: else
  fi;
  p.leg = REJECTED; p.rec = st[OLD].rec; p.kept = st[OLD].version; p.answers = 0
}

inline land(p) {
  if
  :: ACCEPTS(p) && !MARKED(p) ->
     if
     :: WINS(p) ->
        assert(overwrote_newer || p.version >= TO(p).version);
        TO(p).rec = p.rec; TO(p).version = p.version
     :: else
     fi;
     due = p.answers; p.answers = 0; p.rec = 0; p.leg = LANDED;
     answer(due);
     if
     :: p.job == DRAIN -> p.stamp = 0
     :: p.job == COPY -> st[NEW].copied = 1; drop(p)
     :: p.job == SHIP -> shipped(p.from, p.stamp); drop(p)
     fi
  :: ACCEPTS(p) && MARKED(p) && MAY_REJECT(p) -> reject(p)
  :: else ->
     if :: BROKEN(ACK_ON_HIGHER) && TO(p).version > p.version -> due = p.answers; answer(due) :: else fi;
     drop(p)
  fi
}

/* Removing the outbox entry checks no fence. */
inline clear(p) {
  if :: st[p.from].outbox <= p.version -> st[p.from].outbox = 0 :: else fi;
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
     st[NEW].rec = p.rec;
     st[NEW].version = (BROKEN(UNDO_IN_OLD_EPOCH) -> st[NEW].version + 1 : NEXT_VERSION(NEW, st[NEW].stamp));
     st[NEW].outbox = st[NEW].version;
     if :: slow.fetched && slow.store == NEW && !BROKEN(NO_READ_RETRY) -> slow.spoiled = 1 :: else fi
  :: else
  fi;
  drop(p)
}

/* ---- A readmit's steps, of which couriers carry the shipping ---- */

#define RAISED      1   /* also a handoff's and contract's first step */
#define DRAINED(s)  (2 + (s))
#define SHIPPED(s)  (4 + (s))
#define TRUSTED(s)  (6 + (s))
#define READY       7

inline advance(e, next) { if :: intent[e].step == (next) - 1 -> intent[e].step = next :: else fi }
inline shipped(side, e) { advance(e, SHIPPED(side)) }

#define CAN_SHIP(s) \
  (VALID(s) && intent[st[s].stamp].kind == READMIT && st[s].fence == MIRROR(st[s].stamp) && \
   intent[st[s].stamp].step >= SHIPPED(s) - 1 && st[s].version > UNWRITTEN)

#define MINE parcel[me]

/* The rounds of every agent and executor, the copy, and reconciling, any number of times. */
proctype Courier(byte me) {
  do
  :: d_step { me == 0 && CAN_TAKE(OLD) && !st[OLD].outbox -> findDue(OLD); answer(due) }
  :: d_step { me == 0 && CAN_TAKE(NEW) && !st[NEW].outbox -> findDue(NEW); answer(due) }
  :: d_step { !MINE.job && CAN_DRAIN(OLD) -> take(MINE, DRAIN, OLD) }
  :: d_step { !MINE.job && CAN_DRAIN(NEW) -> take(MINE, DRAIN, NEW) }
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
