/* Writes, reads and lists. Routes are not stored: a request goes to any store whose fence would
 * accept some route, which covers every stale route.
 */

/* One read or list at a time may pause. */
#define SLOW_READ 1
typedef Read {
  bit  list;
  bit  drained;   /* a list from the old store: the new one has since finished with what had landed */
  bit  store;
  byte route;     /* its epoch, or 0 while there is no such read */
  byte floor;     /* what clients had seen when it arrived */
  bit  fetched;
  byte rec
}
Read slow;

/* Record `which` is acknowledged or read, by a request that arrived when `before` had been seen. */
inline observe(which, before) {
  assert(stale_write || (history[which] & stale) == 0);
  assert(refused_seen || (history[which] & refused) == 0);
  assert(went_back || HAS(history[which], before));
  assert(went_back || HAS(history[which], seen) || HAS(seen, history[which]));  /* one line of descent */
  seen = seen | history[which]
}

inline acknowledge(write) { observe(write, 0); acked = acked | history[write] }

SCRATCH byte n, due;

inline endSlowRead() {
  for (n : 0 .. COURIERS) { parcel[n].answers = parcel[n].answers & ~SLOW_READ }
  slow.list = 0; slow.drained = 0; slow.store = 0;
  slow.route = 0; slow.floor = 0; slow.fetched = 0; slow.rec = 0
}

/* ---- Who a courier's round answers, by what its take sees ---- */

#define SAME_RUN(e) (st[OLD].admitted <= (e) || BROKEN(NO_ADMITTED_AT))
#define CAN_TAKE (VALID(OLD) || BROKEN(NO_TAKE_VALID))

#define LIST_STANDS(s) \
  ((!st[s].reconciling || (s == OLD && lastSuspension >= EPOCH(OLD))) && (s == OLD -> slow.drained : st[NEW].alone) && \
   (EPOCH(s) == slow.route || BROKEN(NO_LIST_RUN)))

/* Sets `due`. Answering every request that it may, at the earliest moment, is the hardest to keep. */
inline findDue() {
  due = 0;
  for (n : 2 .. WRITES + 1) {
    if
    :: (writtenOnOld & ~acked & BIT(n)) && SAME_RUN(EPOCH_OF(written[n])) -> due = due | BIT(n)
    :: else
    fi
  }
  if
  :: slow.fetched && slow.store == OLD && (slow.list -> LIST_STANDS(OLD) : SAME_RUN(slow.route)) -> due = due | SLOW_READ
  :: else
  fi
}

inline answerSlowRead() { observe(slow.rec, slow.floor); endSlowRead() }

inline answer(requests) {
  for (n : 2 .. WRITES + 1) {
    if :: requests & BIT(n) -> acknowledge(n) :: else fi
  }
  if :: requests & SLOW_READ -> answerSlowRead() :: else fi
}

/* ---- Writes ---- */

inline begin(where) {
  newest++;
  written[newest] = NEXT_VERSION(where, EPOCH(where));
  history[newest] = history[st[where].rec] | BIT(newest);
  if :: opened >= BIT(EPOCH(where) + 1) -> stale = stale | BIT(newest) :: else fi
}

/* In the old store, or in a new one that serves alone. The others are sealed: see couriers.pml. */
inline write(on) {
  begin(on);
  if :: on == OLD -> writtenOnOld = writtenOnOld | BIT(newest) :: else fi;
  st[on].version = written[newest];
  st[on].rec = newest;
  if
  :: st[on].alone -> acknowledge(newest)
  :: else -> st[on].outbox = st[on].version
  fi;
  if
  :: BROKEN(EARLIER_ROUND) && parcel[0].job == DRAIN ->
     parcel[0].answers = parcel[0].answers | BIT(newest)
  :: else
  fi
}

proctype Writers() {
  do
  :: d_step { newest <= WRITES && SERVING(OLD) -> write(OLD) }
  :: d_step { newest <= WRITES && SERVING(NEW) && st[NEW].alone -> write(NEW) }
  od
}

/* ---- Reads and lists ---- */

#define SETTLED(s) ((s) == NEW || st[OLD].outbox == 0 || BROKEN(NO_SETTLED_READS))

/* A reader of the new store checks the old store's fence. The agent does so after the read, and the SQL port beside it. Once the check
 * fails at an opened epoch it fails for good, so making it on arrival, as here, covers that. */
#define BARRIER(e) \
  (BROKEN(NO_BARRIER) || (st[OLD].fence == MIRROR(e) && (VALID(OLD) || BROKEN(NO_BARRIER_VALID))))

/* A router learns only of an epoch at which some store was opened. */
#define ROUTE(e) ((e) <= epoch && ((opened & BIT(e)) || BROKEN(EARLY_ROUTE)))

inline arrive(where, e) { slow.store = where; slow.route = e; slow.floor = seen }

#define LISTS_AT_ONCE(s) (BROKEN(NO_LIST_ROUND) -> VALID(s) && LIST_STANDS(s) : AT(s, AUTHORITY(slow.route)) && st[s].alone)

inline fetch() {
  slow.rec = st[slow.store].rec; slow.fetched = 1; slow.drained = slow.list && (BROKEN(NO_LIST_DRAIN) || BROKEN(NO_LIST_ROUND));
  if
  :: (slow.list -> LISTS_AT_ONCE(slow.store) : SETTLED(slow.store)) -> answerSlowRead()
  :: else
  fi
}

/* An agent lists from the new store once its orders say contract, and serves no route that is past its orders. */
#define CAN_LIST(s, e) \
  (LISTS && !slow.route && ROUTE(e) && ((s) == OLD -> !intent[e].last || BROKEN(ROUTE_PAST_ORDERS) : contracting))

inline readList(source, routed) { slow.list = 1; arrive(source, routed); fetch() }

/* The old store may be ahead of the new one, by a write whose holder has yet to commit. That the new one must be at the same
 * epoch is a second guard against a list after contract, so that mutant breaks both. */
#define NEW_HAS_ALL \
  (VALID(OLD) && (SERVING(OLD) || (VALID(NEW) && (EPOCH(NEW) == EPOCH(OLD) || BROKEN(NO_CONTRACT_CLOSE)) && !st[NEW].outbox)))

proctype Readers() {
  do
  :: d_step { SERVING(OLD) && SETTLED(OLD) -> observe(st[OLD].rec, seen) }
  :: d_step { SERVING(NEW) && (st[NEW].alone || BARRIER(EPOCH(NEW))) -> observe(st[NEW].rec, seen) }

  /* The two ways to spare a read its wait for a write in flight, before any cutover. The second assumes one write. */
  :: d_step { BROKEN(SHOWS_WRITE_IN_FLIGHT) && SERVING(OLD) && !served -> observe(st[OLD].rec, seen) }
  :: d_step { BROKEN(SHOWS_RECORD_BEFORE) && SERVING(OLD) && !served && st[OLD].outbox -> observe(1, seen) }

  :: d_step { READS && !slow.route && SERVING(OLD) -> arrive(OLD, EPOCH(OLD)); fetch() }
  :: d_step { READS && !slow.route && SERVING(NEW) && BARRIER(EPOCH(NEW)) -> arrive(NEW, EPOCH(NEW)) }
  :: d_step { slow.route && !slow.fetched && AT(NEW, AUTHORITY(slow.route)) -> fetch() }

  :: d_step { slow.list && slow.store == OLD && !slow.drained && NEW_HAS_ALL -> slow.drained = 1 }
  :: d_step { slow.list && slow.store == NEW && VALID(NEW) && LIST_STANDS(NEW) -> answerSlowRead() }

  :: d_step { CAN_LIST(OLD, 1) -> readList(OLD, 1) }
  :: d_step { CAN_LIST(OLD, 2) -> readList(OLD, 2) }
  :: d_step { CAN_LIST(OLD, 3) -> readList(OLD, 3) }
  :: d_step { CAN_LIST(OLD, 4) -> readList(OLD, 4) }
  :: d_step { CAN_LIST(NEW, 1) -> readList(NEW, 1) }
  :: d_step { CAN_LIST(NEW, 2) -> readList(NEW, 2) }
  :: d_step { CAN_LIST(NEW, 3) -> readList(NEW, 3) }
  :: d_step { CAN_LIST(NEW, 4) -> readList(NEW, 4) }
  od
}
