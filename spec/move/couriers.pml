/* Moving a record: take it at the sender, land it at the receiver, then clear or commit it at the sender. */

inline drop(p) {
  p.job = 0; p.leg = 0; p.from = 0; p.rec = 0; p.version = 0; p.stamp = 0; p.answers = 0;
  p.taken = 0; p.awaited = 0; p.own = 0
}

#define AWAITS_DRAIN(e) \
  (intent[e].kind == HANDOFF -> intent[e].step == CLOSED && intent[e].to == NEW \
                              : intent[e].kind == READMIT && intent[e].step == DRAINED - 1)

#define IN_A_PASS(e) (intent[e].kind == SUSPEND && intent[e].step == RESUMED)

/* The stamp is read in the same transaction as the record. */
inline take(p, what, sender) {
  p.job = what; p.leg = TAKEN; p.from = sender;
  p.rec = st[sender].rec; p.version = st[sender].version; p.stamp = st[sender].stamp;
  if
  :: what == SHIP && intent[st[sender].readmit].kind != SUSPEND ->
     p.awaited = intent[st[sender].readmit].step == SHIPPED(sender) - 1
  :: what == SHIP && IN_A_PASS(st[sender].readmit) -> p.awaited = 1; p.taken = intent[st[sender].readmit].step
  :: what == DRAIN ->
     findDue(); p.answers = due; p.awaited = AWAITS_DRAIN(EPOCH(OLD));
     if :: p.awaited -> p.taken = EPOCH(OLD) :: else fi
  :: else
  fi
}

/* It answers that write alone, and nobody looks at the sender again before it lands. */
inline writeOwn(p) {
  write(OLD);
  p.job = DRAIN; p.leg = TAKEN; p.from = OLD; p.own = 1;
  p.rec = st[OLD].rec; p.version = st[OLD].version; p.stamp = EPOCH(OLD); p.answers = BIT(newest)
}

/* A write of the new store, which stays unseen until its holder commits. commit.pml has these steps more finely. */
inline seal(p) {
  begin(NEW);
  p.job = SEALED; p.leg = TAKEN; p.from = NEW; p.rec = newest; p.version = written[newest]; p.stamp = EPOCH(NEW);
  st[NEW].outbox = newest; holding = 1
}

#define CAN_SEAL (newest <= WRITES && SERVING(NEW) && !st[NEW].alone && !st[NEW].outbox)
#define CAN_WRITE_OWN (OWN && newest <= WRITES && SERVING(OLD) && !st[OLD].alone)
#define CAN_DRAIN (CAN_TAKE && st[OLD].outbox)
#define CAN_COPY     (SERVING(OLD) && (!st[OLD].alone || BROKEN(COPY_WHILE_ALONE)) && !st[NEW].copied)

#define TO(p) st[OTHER(p.from)]
#define STAMP(p) (BROKEN(LATE_STAMP) -> st[p.from].stamp : p.stamp)
#define ACCEPTS(p) \
  (AT(OTHER(p.from), MIRROR(STAMP(p))) || (p.own && BROKEN(OWN_AT_ANY_FENCE)) || \
   (p.job == SEALED && BROKEN(SEALED_AT_ANY_FENCE)) || \
   (p.job == COPY && (BROKEN(NO_COPY_FENCE) || (BROKEN(COPY_WHILE_ALONE) && VALID(NEW)))))

#define NEWER(p) (p.version > TO(p).version)
#define WINS(p) \
  (p.job == COPY -> !TO(p).rec || BROKEN(NO_COPY_GUARD) || (BROKEN(NO_TOMBSTONE) && TO(p).rec == TOMBSTONE) : NEWER(p))

/* What the new store wrote alone, after contract, the old one may be unable to hold. */
#define FITS(p) (p.from == OLD || !intent[EPOCH_OF(p.version)].last)

inline land(p) {
  if
  :: ACCEPTS(p) && FITS(p) && (!p.own || NEWER(p)) ->
     if
     :: WINS(p) ->
        assert(overwrote_newer || p.version >= TO(p).version);
        TO(p).rec = p.rec; TO(p).version = p.version
     :: else
     fi;
     p.rec = 0; p.leg = LANDED;
     due = p.answers; p.answers = 0; answer(due);
     if
     :: p.job == DRAIN -> p.stamp = 0
     :: p.job == COPY -> st[NEW].copied = 1; drop(p)
     :: p.job == SHIP ->
        if
        :: p.awaited && !p.taken -> advance(p.stamp, SHIPPED(p.from))
        :: p.awaited && p.taken -> advance(p.stamp, p.taken + 1)
        :: else
        fi;
        drop(p)
     fi
  :: else ->
     if :: BROKEN(ACK_ON_HIGHER) && TO(p).version > p.version -> due = p.answers; answer(due) :: else fi;
     drop(p)
  fi
}

inline clear(p) {
  if :: st[OLD].outbox <= p.version -> st[OLD].outbox = 0 :: else fi;
  if
  :: p.awaited && AWAITS_DRAIN(p.taken) -> intent[p.taken].step = (intent[p.taken].kind == HANDOFF -> READY : DRAINED)
  :: else
  fi;
  drop(p)
}

inline emptySlot() { st[NEW].outbox = 0; st[OLD].landed = 0; holding = 0 }

#define HELD(p) (holding && st[NEW].outbox == p.rec)

inline landSealed(p) {
  st[OLD].rec = p.rec; st[OLD].version = p.version; p.leg = LANDED;
  if :: st[NEW].outbox == p.rec -> st[OLD].landed = p.rec :: else fi
}

inline refuse(p) {
  refused = refused | BIT(p.rec);
  if :: HELD(p) -> emptySlot() :: else fi;
  drop(p)
}

inline commitSealed(p) {
  if :: HELD(p) -> st[NEW].rec = p.rec; st[NEW].version = p.version; emptySlot(); acknowledge(p.rec) :: else fi;
  drop(p)
}

#define CAN_RESOLVE (st[NEW].outbox && !holding && VALID(NEW) && !st[NEW].reconciling)

/* A no stands for good, so the parcel is as if it had never been sent. */
inline resolve() {
  if
  :: st[OLD].landed == st[NEW].outbox ->
     if
     :: st[OLD].version > st[NEW].version && !BROKEN(NO_ROLL_FORWARD) -> st[NEW].rec = st[OLD].rec; st[NEW].version = st[OLD].version
     :: else
     fi
  :: else ->
     for (n : 0 .. COURIERS - 1) {
       if :: parcel[n].job == SEALED && parcel[n].rec == st[NEW].outbox -> drop(parcel[n]) :: else fi
     }
  fi;
  emptySlot()
}

/* What the old store wrote before the new one became its mirror is the copy's to bring. An emptied old store is sent even what nobody wrote. */
#define TO_BE_FILLED (!st[OLD].version && !BROKEN(NO_FILL))
#define LISTED(s) (EPOCH_OF(st[s].version) >= ((s) == OLD -> layout : 1) || ((s) == NEW && TO_BE_FILLED))
#define RECONCILING(s, e) (VALID(s) && st[s].readmit == (e) && st[s].reconciling)

#define CAN_SHIP(s) \
  (RECONCILING(s, st[s].readmit) && LISTED(s) && \
   (intent[st[s].readmit].kind == SUSPEND -> s == OLD && intent[st[s].readmit].step >= CAUGHT && TO_BE_SENT(st[s].readmit) \
                                          : intent[st[s].readmit].step >= DRAINED))

/* The mutant is an earlier release's agent, which takes the backlog for sent once the old store posts again. */
#define TO_BE_SENT(e) (LISTED(OLD) && (!BROKEN(NO_BACKLOG) || EPOCH_OF(st[OLD].version) >= (e)))

/* A suspension's first step is in the old store, and its fences are yet to rise. */
#define EXCUSED (VALID(OLD) && (BROKEN(ACK_BEFORE_FENCE) -> lastSuspension : st[OLD].readmit) > EPOCH(OLD))

#define MINE parcel[me]

/* The old store's entry is cleared late. Meanwhile the agent that landed it knows that this very version is settled. */
#define HAS_LANDED(v) (MINE.own && MINE.leg == LANDED && (MINE.version == (v) || BROKEN(LANDED_ANY_VERSION)))

/* The rounds of every agent and executor, the copy, and reconciling, any number of times. */
proctype Courier(byte me) {
  do
  :: d_step { me == 0 && ((CAN_TAKE && !st[OLD].outbox) || ((SUSPENDS || REATTACH) && EXCUSED)) -> findDue(); answer(due) }
  :: d_step { me == 0 && holding -> holding = 0 }
  :: d_step { me == 0 && CAN_RESOLVE -> resolve() }
  :: d_step { !MINE.job && CAN_DRAIN -> take(MINE, DRAIN, OLD) }
  :: d_step { !MINE.job && CAN_WRITE_OWN -> writeOwn(MINE) }
  :: d_step { !MINE.job && CAN_SEAL -> seal(MINE) }
  :: d_step { SERVING(OLD) && HAS_LANDED(st[OLD].version) -> observe(st[OLD].rec, seen) }
  :: d_step { slow.fetched && slow.store == OLD && !slow.list && HAS_LANDED(written[slow.rec]) -> answerSlowRead() }
  :: d_step { !MINE.job && CAN_COPY -> take(MINE, COPY, OLD) }
  :: d_step { !MINE.job && CAN_SHIP(OLD) -> take(MINE, SHIP, OLD) }
  :: d_step { !MINE.job && CAN_SHIP(NEW) -> take(MINE, SHIP, NEW) }
  :: d_step { MINE.job != SEALED && MINE.leg == TAKEN -> land(MINE) }
  :: d_step { MINE.job != SEALED && MINE.leg == LANDED -> clear(MINE) }
  :: d_step { MINE.job == SEALED && MINE.leg == TAKEN && ACCEPTS(MINE) && NEWER(MINE) -> landSealed(MINE) }
  :: d_step { MINE.job == SEALED && MINE.leg == TAKEN -> refuse(MINE) }
  :: d_step { MINE.job == SEALED && MINE.leg == LANDED -> commitSealed(MINE) }
  :: d_step { MINE.job -> drop(MINE) }
  od
}
