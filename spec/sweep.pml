/* Collecting a move's tombstones: one link, one key. A handoff is one step here, and move.pml checks its parts. */

#ifndef WRITES
#define WRITES 3      /* a delete, then a put, and so on */
#endif
#ifndef RESTORES
#define RESTORES 1    /* each of any earlier snapshot of either store */
#endif
#ifndef HANDOFFS
#define HANDOFFS 0
#endif
#define FLOOR_STEP 3

mtype:mutant = { NONE, NO_FLOOR, NO_DRAIN, NO_SAME_READMIT, NO_LATE_GUARD, NO_RECALL, NO_LEVEL_FLOORS };
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define VERSION(e, c) ((e) * 16 + (c))
#define COUNTER(v) ((v) % 16)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* `write` numbers the write that gave the record. Only the checks read it. */
typedef Disk { bit present = 1; byte version; byte write; bit outbox; byte floor; byte horizon };
typedef Parcel { bit present; byte version; byte write; byte stamp; bit to };

Disk st[2];
Parcel parcel;
bit authority, ackedPresent;
byte epoch = 1, readmit, writes, acked, ackedVersion;
mtype:phase = { OPEN, RESTORED, RECALLING, RECONCILING };
mtype:phase phase = OPEN;
bool lost_write, went_back, stores_differ, false_intact;

#define SPENT(s, v) (st[s].horizon > 0 && (v) <= st[s].horizon && !st[s].present)

inline land(s, from) {
  if
  :: from.version > st[s].version && (BROKEN(NO_LATE_GUARD) || !SPENT(s, from.version)) ->
     st[s].present = from.present; st[s].version = from.version; st[s].write = from.write
  :: else
  fi
}

inline drain(s) {
  if
  :: st[s].outbox -> land(1 - s, st[s]); st[s].outbox = 0;
     if :: phase == OPEN -> acked = st[s].write; ackedPresent = st[s].present; ackedVersion = st[s].version :: else fi
  :: else
  fi
}

inline recall(s) {
  if
  :: !BROKEN(NO_RECALL) && st[s].horizon > st[1 - s].horizon && st[1 - s].present &&
     SPENT(s, st[1 - s].version) && SPENT(s, st[s].version) ->
     st[s].version = VERSION(epoch, MAX(COUNTER(st[s].version), COUNTER(st[1 - s].version) + 1))
  :: else
  fi
}

inline copy(to, from) {
  to.present = from.present; to.version = from.version; to.write = from.write;
  to.outbox = from.outbox; to.floor = from.floor; to.horizon = from.horizon
}

active proctype Traffic() {
  byte handoffs;
  do
  :: d_step {
       phase == OPEN && writes < WRITES; writes++;
       st[authority].present = 1 - st[authority].present; st[authority].write = writes; st[authority].outbox = 1;
       st[authority].version = VERSION(epoch, MAX(COUNTER(st[authority].version), st[authority].floor) + 1);
       went_back = st[authority].version <= ackedVersion; assert(!went_back)
     }
  :: d_step { phase == OPEN; drain(authority) }
  :: d_step { phase == OPEN && handoffs < HANDOFFS; handoffs++; drain(authority); epoch++; authority = 1 - authority }
  od
}

/* It may sleep for any time between taking a record and landing it. */
active proctype Courier() {
  bit s;
  if :: s = 0 :: s = 1 fi;
  d_step {
    phase != RESTORED && st[s].outbox;
    parcel.present = st[s].present; parcel.version = st[s].version; parcel.write = st[s].write; parcel.stamp = epoch; parcel.to = 1 - s
  }
  d_step { phase != RESTORED && parcel.stamp == epoch; land(parcel.to, parcel) }
}

#define MAY_ADVANCE (BROKEN(NO_SAME_READMIT) || phase == OPEN && readmit == seenReadmit)

active proctype Sweep() {
  byte seenEpoch, seenReadmit, floor;
  d_step { phase == OPEN; seenEpoch = epoch; seenReadmit = readmit; floor = MAX(st[0].floor, st[1].floor) + FLOOR_STEP }
  st[0].floor = (BROKEN(NO_FLOOR) -> 0 : floor);
  st[1].floor = (BROKEN(NO_FLOOR) -> 0 : floor);
  d_step { phase != RESTORED; if :: !BROKEN(NO_DRAIN) -> drain(0) :: else fi }
  d_step { phase != RESTORED; if :: !BROKEN(NO_DRAIN) -> drain(1) :: else fi }
  d_step { MAY_ADVANCE; st[1].horizon = VERSION(seenEpoch, floor) }
  d_step { MAY_ADVANCE; st[0].horizon = VERSION(seenEpoch, floor) }
  do
  :: d_step { SPENT(0, st[0].version) && !st[0].outbox; st[0].version = 0 }
  :: d_step { SPENT(1, st[1].version) && !st[1].outbox; st[1].version = 0 }
  od
}

/* One delete is as good as a later one. */
#define LACKS(s) (st[s].write < acked && (st[s].present || ackedPresent))

/* The horizons vouch for the old store's record, so that it may reject a write in flight. A higher bound on the counter only vouches less. */
#define INTACT (st[1].horizon > 0 && COUNTER(ackedVersion) <= COUNTER(st[1].horizon) && \
                VERSION(st[1].horizon / 16, COUNTER(ackedVersion)) <= st[0].horizon)

#if RESTORES
active [RESTORES] proctype Restore() {
  Disk snapshot;
  bit s;
  atomic { if :: s = 0 :: s = 1 fi; copy(snapshot, st[s]) }
  d_step { phase == OPEN; copy(st[s], snapshot); phase = RESTORED; false_intact = s == 0 && INTACT && LACKS(0); assert(!false_intact) }
  d_step { epoch++; readmit = epoch; phase = RECALLING }
  d_step {
    if :: !BROKEN(NO_LEVEL_FLOORS) -> st[0].floor = MAX(st[0].floor, st[1].floor); st[1].floor = st[0].floor :: else fi;
    recall(0); recall(1); phase = RECONCILING
  }
  d_step { drain(0); drain(1) }
  d_step { land(1, st[0]) }
  d_step { land(0, st[1]); phase = OPEN }
}
#endif

active proctype Invariant() {
  d_step {
    phase == OPEN;
    lost_write = LACKS(0) || LACKS(1);
    assert(!lost_write);
    stores_differ = !st[0].outbox && !st[1].outbox && (st[0].present != st[1].present || st[0].present && st[0].write != st[1].write);
    assert(!stores_differ)
  }
}
