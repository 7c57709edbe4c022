/* Writes, reads and lists. Routes are not stored: a request goes to any store whose fence would
 * accept some route, which covers every stale route.
 */

/* One read or list at a time may pause. */
#define SLOW_READ 1
typedef Read {
  bit  list;
  bit  sql;       /* a wrapped SQL transaction on the new store */
  byte settled;   /* sql: the epoch of the new store's fence in the round that settled it */
  bit  store;
  bit  spoiled;   /* something was undone since it read */
  byte route;     /* its epoch, or 0 while there is no such read */
  byte floor;     /* what clients had seen when it arrived */
  bit  fetched;
  byte rec
}
Read slow;

/* Record `which` is acknowledged or read, by a request that arrived when `before` had been seen. */
inline observe(which, before) {
  assert(stale_write || (history[which] & stale) == 0);
  assert(refused_seen || (history[which] & undone) == 0);
  assert(went_back || HAS(history[which], before));
  assert(went_back || HAS(history[which], seen) || HAS(seen, history[which]));  /* one line of descent */
  seen = seen | history[which]
}

inline acknowledge(write) { observe(write, 0); acked = acked | history[write] }

SCRATCH byte n, due;

inline endSlowRead() {
  for (n : 0 .. COURIERS) { parcel[n].answers = parcel[n].answers & ~SLOW_READ }
  slow.list = 0; slow.sql = 0; slow.settled = 0; slow.store = 0; slow.spoiled = 0;
  slow.route = 0; slow.floor = 0; slow.fetched = 0; slow.rec = 0
}

/* ---- Who a courier's round answers, by what its take sees ---- */

#define SAME_RUN(s, e) (st[s].admitted <= (e) || BROKEN(NO_ADMITTED_AT))
#define CAN_TAKE(s) (VALID(s) || BROKEN(NO_TAKE_VALID))

#define READ_STANDS(s) (SAME_RUN(s, slow.route) && !slow.spoiled && !slow.settled)
#define LIST_STANDS(s) \
  ((!st[s].reconciling || (s == OLD && lastSuspension >= EPOCH(OLD))) && (s == OLD || st[NEW].alone) && !slow.spoiled && \
   ((st[s].admitted <= slow.route && EPOCH(s) == slow.route) || BROKEN(NO_LIST_RUN)))

/* Sets `due`. Answering every request that it may, at the earliest moment, is the hardest to keep. */
inline findDue(at) {
  due = 0;
  for (n : 2 .. WRITES + 1) {
    if
    :: (writtenOn[at] & ~acked & ~undone & BIT(n)) && SAME_RUN(at, EPOCH_OF(written[n])) -> due = due | BIT(n)
    :: else
    fi
  }
  if
  :: slow.fetched && slow.store == at && (slow.list -> LIST_STANDS(at) : READ_STANDS(at)) -> due = due | SLOW_READ
  :: else
  fi
}

inline answerSlowRead() { observe(slow.rec, slow.floor); endSlowRead() }

inline answer(requests, epochSeen) {
  for (n : 2 .. WRITES + 1) {
    if :: requests & BIT(n) -> acknowledge(n) :: else fi
  }
  if
  :: (requests & SLOW_READ) && slow.sql -> slow.settled = epochSeen
  :: (requests & SLOW_READ) && !slow.sql -> answerSlowRead()
  :: else
  fi
}

/* ---- Writes ---- */

inline write(on) {
  newest++;
  if :: REJECTS && on == NEW && !st[on].outbox && !st[on].alone -> st[on].settled = st[on].version :: else fi;
  st[on].version = NEXT_VERSION(on, EPOCH(on));
  written[newest] = st[on].version;
  history[newest] = history[st[on].rec] | BIT(newest);
  writtenOn[on] = writtenOn[on] | BIT(newest);
  if :: opened >= BIT(EPOCH(on) + 1) -> stale = stale | BIT(newest) :: else fi;
  st[on].rec = newest;
  if
  :: st[on].alone -> acknowledge(newest)
  :: else -> st[on].outbox = st[on].version
  fi;
  if
  :: BROKEN(EARLIER_ROUND) && parcel[0].job == DRAIN && parcel[0].from == on ->
     parcel[0].answers = parcel[0].answers | BIT(newest)
  :: else
  fi
}

proctype Writers() {
  do
  :: d_step { newest <= WRITES && SERVING(OLD) -> write(OLD) }
  :: d_step { newest <= WRITES && SERVING(NEW) -> write(NEW) }
  od
}

/* ---- Reads and lists ---- */

#define SETTLED(s) (st[s].outbox == 0 || BROKEN(NO_SETTLED_READS))

/* A reader of the new store checks the old store's fence. The agent does so after the read. Once the check
 * fails at an opened epoch it fails for good, so making it on arrival, as here, covers that. */
#define BARRIER(e) \
  (BROKEN(NO_BARRIER) || (st[OLD].fence == MIRROR(e) && (VALID(OLD) || BROKEN(NO_BARRIER_VALID))))

/* A router learns only of an epoch at which some store was opened. */
#define ROUTE(e) ((e) <= epoch && ((opened & BIT(e)) || BROKEN(EARLY_ROUTE)))

inline arrive(where, e) { slow.store = where; slow.route = e; slow.floor = seen }

#define LISTS_AT_ONCE(s) (BROKEN(NO_LIST_ROUND) -> VALID(s) && LIST_STANDS(s) : AT(s, AUTHORITY(slow.route)) && st[s].alone)

inline fetch() {
  slow.rec = st[slow.store].rec; slow.fetched = 1;
  if
  :: !slow.sql && (slow.list -> LISTS_AT_ONCE(slow.store) : SETTLED(slow.store)) -> answerSlowRead()
  :: else
  fi
}

/* An agent lists from the new store once its orders say contract, and serves no route that is past its orders. */
#define CAN_LIST(s, e) \
  (LISTS && !slow.route && ROUTE(e) && ((s) == OLD -> !intent[e].last || BROKEN(ROUTE_PAST_ORDERS) : contracting))

inline readList(source, routed) { slow.list = 1; arrive(source, routed); fetch() }

/* After an SQL transaction the old store is still its mirror, or has come through the same handoffs since. */
#define OLD_AGREES \
  (BARRIER(slow.route) || (VALID(OLD) && EPOCH(OLD) == slow.settled && (!st[OLD].alone || BROKEN(SQL_IGNORES_DETACH))))

proctype Readers() {
  do
  :: d_step { SERVING(OLD) && SETTLED(OLD) -> observe(st[OLD].rec, seen) }
  :: d_step { SERVING(NEW) && SETTLED(NEW) && (st[NEW].alone || BARRIER(EPOCH(NEW))) -> observe(st[NEW].rec, seen) }

  /* The two ways to spare a read its wait for a write in flight, before any cutover. The second assumes one write. */
  :: d_step { BROKEN(SHOWS_WRITE_IN_FLIGHT) && SERVING(OLD) && !served -> observe(st[OLD].rec, seen) }
  :: d_step { BROKEN(SHOWS_RECORD_BEFORE) && SERVING(OLD) && !served && st[OLD].outbox -> observe(1, seen) }

  :: d_step { READS && !slow.route && SERVING(OLD) -> arrive(OLD, EPOCH(OLD)); fetch() }
  :: d_step { READS && !slow.route && SERVING(NEW) && BARRIER(EPOCH(NEW)) -> arrive(NEW, EPOCH(NEW)) }
  :: d_step { slow.route && !slow.fetched && AT(NEW, AUTHORITY(slow.route)) -> fetch() }

  :: d_step { READS && !slow.route && SERVING(NEW) && !st[NEW].alone -> slow.sql = 1; arrive(NEW, EPOCH(NEW)); fetch() }
  :: d_step { slow.settled && OLD_AGREES -> answerSlowRead() }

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
