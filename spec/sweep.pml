/* What a move forgets, and what a readmit compares: one link, one key. A handoff is one step here, and move.pml checks its parts. */

#ifndef WRITES
#define WRITES 3      /* a delete, then a put, and so on */
#endif
#ifndef RESTORES
#define RESTORES 1    /* each of any earlier snapshot of either store, the new one's empty disk included */
#endif
#ifndef HANDOFFS
#define HANDOFFS 0
#endif
#ifndef SWEEPS
#define SWEEPS 1
#endif
#ifndef COURIERS
#define COURIERS 1    /* that sleep */
#endif
#ifndef DETACHES
#define DETACHES 0
#endif
#ifndef SUSPENDS
#define SUSPENDS 0    /* 1: the old store sweeps alone during a suspension; with no handoff and no journal */
#endif
#ifndef BEFORE
#define BEFORE 0      /* 1: it begins before the move, and not after the copy */
#endif
#ifndef JOURNAL
#define JOURNAL 0     /* 1: a readmit compares only what the journals name after a common mark */
#endif
#ifndef ABSENT
#define ABSENT 0      /* 1: the first write is a put */
#endif
#ifndef UNFENCED
#define UNFENCED 0    /* 1: plain SQL writes an old store that was restored to before the move; with BEFORE and no detach */
#endif
#define FLOOR_STEP 3
#define EPOCHS (3 + BEFORE * 2 + RESTORES + HANDOFFS + DETACHES * 2)

mtype:mutant = {
  NONE, NO_FLOOR, NO_DRAIN, NO_SAME_READMIT, NO_LATE_GUARD, NO_RECALL,
  NO_FIRST_MARK, SPENT_UNCOPIED, NO_PASS_ON,
  NO_NOTE_CLEAR, NO_NOTE_LAND, NO_NOTE_COPY, NO_NOTE_RECALL, LATER_MARK, LATE_HORIZON,
  NO_SETTLE, NO_VERSION_BACK, NO_ABSENT_RIVAL
};
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define OLD 0
#define NEW 1
#define VERSION(e, c) ((e) * 16 + (c))
#define EPOCH(v) ((v) / 16)
#define COUNTER(v) ((v) % 16)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* `write` numbers the write that gave the record. Only the checks read it. */
typedef Disk {
  bit present; byte version; byte write; bit outbox; byte floor; byte horizon;
  bit copied; byte layout;
  byte first, last;    /* the readmits of its first and last marks */
  byte place           /* where its journal last names the key */
#if JOURNAL
  ; byte mark[EPOCHS * 2]   /* for each readmit, one more than the place in each store's journal */
#endif
};
typedef Parcel { bit present; byte version; byte write; byte stamp; bit to };

Disk st[2];
Disk blank;
byte n;
byte away;    /* the epoch of the suspension, while it named no run of the new store */
Parcel parcel;
bit authority, ackedPresent, suspect[2];
byte epoch = 1, readmit = 1, layout = 1, writes, acked, ackedVersion;
mtype:phase = { STARTING, ALONE, SUSPENDED, OPEN, RESTORED, RECALLING, RECONCILING };
mtype:phase phase = STARTING;
bool lost_write, went_back, stores_differ;

#define MIRRORED (phase == OPEN || phase == RECALLING || phase == RECONCILING)

/* The new store has no tombstone from before its first mark, and can tell a delete only where the copy has passed. */
#define FORGOTTEN(s) MAX(st[s].horizon, ((s) == NEW && !BROKEN(NO_FIRST_MARK) -> VERSION(st[s].first, 0) : 0))
#define SPENT(s, v) (FORGOTTEN(s) > 0 && (v) <= FORGOTTEN(s) && !st[s].present && (st[s].copied || BROKEN(SPENT_UNCOPIED)))

inline note(s, rule) { if :: JOURNAL && !BROKEN(rule) -> st[s].place++ :: else fi }

inline land(s, from) {
  if
  :: from.version > st[s].version && (BROKEN(NO_LATE_GUARD) || !SPENT(s, from.version)) ->
     st[s].present = from.present; st[s].version = from.version; st[s].write = from.write; note(s, NO_NOTE_LAND)
  :: else
  fi
}

inline acknowledge(s) { acked = st[s].write; ackedPresent = st[s].present; ackedVersion = st[s].version }

inline drain(s) {
  if
  :: st[s].outbox -> land(1 - s, st[s]); st[s].outbox = 0; note(s, NO_NOTE_CLEAR);
     if :: phase == OPEN -> acknowledge(s) :: else fi
  :: else
  fi
}

inline copy(to, from) {
  to.present = from.present; to.version = from.version; to.write = from.write;
  to.outbox = from.outbox; to.floor = from.floor; to.horizon = from.horizon;
  to.copied = from.copied; to.layout = from.layout; to.first = from.first; to.last = from.last; to.place = from.place;
#if JOURNAL
  for (n : 0 .. EPOCHS * 2 - 1) { to.mark[n] = from.mark[n] }
  n = 0
#endif
}

inline setMark(s, at, inOld, inNew) {
  st[s].last = at;
  if :: !st[s].first -> st[s].first = at :: else fi;
#if JOURNAL
  st[s].mark[at * 2 + OLD] = inOld + 1; st[s].mark[at * 2 + NEW] = inNew + 1
#endif
}

inline levelFloors() {
  st[OLD].floor = MAX(st[OLD].floor, st[NEW].floor); st[NEW].floor = st[OLD].floor
}

/* Whose version a readmit looks at: each one's, unless there is a common mark and its journal does not name the key after that. */
inline findSuspects() {
  suspect[OLD] = 1; suspect[NEW] = 1;
#if JOURNAL
#define SINCE(s) (BROKEN(LATER_MARK) -> MAX(st[OLD].mark[n * 2 + s], st[NEW].mark[n * 2 + s]) : MIN(st[OLD].mark[n * 2 + s], st[NEW].mark[n * 2 + s]))
  for (n : 1 .. EPOCHS - 1) {
    if
    :: st[OLD].mark[n * 2] && st[NEW].mark[n * 2] -> suspect[OLD] = st[OLD].place >= SINCE(OLD); suspect[NEW] = st[NEW].place >= SINCE(NEW)
    :: else
    fi
  }
  n = 0
#endif
}

inline recall(s) {
  if
  :: !BROKEN(NO_RECALL) && (suspect[OLD] || suspect[NEW]) && FORGOTTEN(s) > MAX(st[1 - s].horizon, VERSION(st[1 - s].last, 0)) &&
     st[1 - s].present && SPENT(s, st[1 - s].version) && SPENT(s, st[s].version) ->
     st[s].version = VERSION(epoch, MAX(COUNTER(st[s].version), COUNTER(st[1 - s].version) + 1)); note(s, NO_NOTE_RECALL)
  :: else
  fi
}

inline send(s) {
  findSuspects();
  if :: suspect[s] -> land(1 - s, st[s]) :: else fi;
  suspect[OLD] = 0; suspect[NEW] = 0;
  if :: !BROKEN(NO_PASS_ON) && FORGOTTEN(s) > FORGOTTEN(1 - s) -> st[1 - s].horizon = FORGOTTEN(s) :: else fi
}

/* The copy ends at the last record, so it may leave out the tombstone of a settled delete. */
inline copyRecord(tombstone) {
  if
  :: st[NEW].version == 0 && (st[OLD].present || tombstone) ->
     st[NEW].present = st[OLD].present; st[NEW].version = st[OLD].version; st[NEW].write = st[OLD].write;
     if :: EPOCH(st[OLD].version) >= st[NEW].first -> note(NEW, NO_NOTE_COPY) :: else fi
  :: else
  fi;
  st[NEW].copied = 1
}

#define MAY_COPY (phase == OPEN && !st[NEW].copied && st[NEW].last == readmit)

active proctype Traffic() {
  byte handoffs, detaches;
  d_step {
    st[OLD].present = !ABSENT; st[OLD].copied = 1; ackedPresent = !ABSENT;
    if
    :: BEFORE -> phase = ALONE
    :: else -> st[NEW].layout = layout; setMark(OLD, readmit, 0, 0); setMark(NEW, readmit, 0, 0); copyRecord(1); phase = OPEN
    fi
  }
  do
  :: d_step {
       (phase == OPEN || phase == ALONE || phase == SUSPENDED) && writes < WRITES; writes++;
       st[authority].present = 1 - st[authority].present; st[authority].write = writes;
       st[authority].version = VERSION(epoch, MAX(COUNTER(st[authority].version), st[authority].floor) + 1);
       went_back = st[authority].version <= ackedVersion; assert(!went_back);
       if :: phase != OPEN -> acknowledge(OLD) :: else -> st[authority].outbox = 1 fi
     }
  :: d_step { phase == OPEN; drain(authority) }
  :: d_step { phase == OPEN && st[NEW].copied && handoffs < HANDOFFS; handoffs++; drain(authority); epoch++; authority = 1 - authority }
  :: d_step { MAY_COPY && !st[OLD].outbox; copyRecord(0) }
  :: d_step { MAY_COPY; copyRecord(1) }
  /* Before the move, a new epoch lets a shard collect the tombstones of earlier ones. */
  :: d_step { phase == ALONE && epoch == 1; epoch++; if :: !st[OLD].present -> st[OLD].version = 0 :: else fi }
  :: d_step {
       phase == OPEN && detaches < DETACHES; detaches++; drain(authority);
       epoch++; authority = OLD; phase = ALONE; copy(st[NEW], blank)
     }
  :: d_step { phase == ALONE; epoch++; readmit = epoch; layout = epoch; st[NEW].layout = layout; phase = OPEN }
  od
}

/* It reads both places, and then marks one store after the other. */
active proctype Marker() {
  byte at, inOld, inNew;
  do
  :: d_step { phase == OPEN; at = readmit; inOld = st[OLD].place; inNew = st[NEW].place }
     d_step { if :: phase == OPEN && readmit == at -> setMark(OLD, at, inOld, inNew) :: else -> at = 0 fi }
     d_step { if :: phase == OPEN && readmit == at -> setMark(NEW, at, inOld, inNew) :: else fi; at = 0; inOld = 0; inNew = 0 }
  od
}

#if COURIERS
/* It may sleep for any time between taking a record and landing it. */
active proctype Courier() {
  bit s;
  if :: s = OLD :: s = NEW fi;
  d_step {
    MIRRORED && st[s].outbox;
    parcel.present = st[s].present; parcel.version = st[s].version; parcel.write = st[s].write; parcel.stamp = epoch; parcel.to = 1 - s
  }
  d_step { MIRRORED && parcel.stamp == epoch; land(parcel.to, parcel) }
}
#endif

#define MAY_ADVANCE (BROKEN(NO_SAME_READMIT) || phase == OPEN && readmit == seenReadmit)

#if SWEEPS
active proctype Sweep() {
  byte seenEpoch, seenReadmit, floor;
  d_step { phase == OPEN && st[NEW].copied; seenEpoch = epoch; seenReadmit = readmit; floor = MAX(st[OLD].floor, st[NEW].floor) + FLOOR_STEP }
  st[OLD].floor = (BROKEN(NO_FLOOR) -> 0 : floor);
  st[NEW].floor = (BROKEN(NO_FLOOR) -> 0 : floor);
  d_step { MIRRORED; if :: !BROKEN(NO_DRAIN) -> drain(OLD) :: else fi }
  d_step { MIRRORED; if :: !BROKEN(NO_DRAIN) -> drain(NEW) :: else fi }
  d_step { MAY_ADVANCE; st[NEW].horizon = VERSION(seenEpoch, floor) }
  d_step { MAY_ADVANCE; st[OLD].horizon = VERSION(seenEpoch, floor) }
  do
  :: d_step { SPENT(OLD, st[OLD].version) && !st[OLD].outbox; st[OLD].version = 0 }
  :: d_step { SPENT(NEW, st[NEW].version) && !st[NEW].outbox; st[NEW].version = 0 }
  od
}
#endif

#if SUSPENDS
active proctype Suspension() {
  d_step { phase == OPEN; epoch++; readmit = epoch; st[OLD].outbox = 0; acknowledge(OLD); phase = SUSPENDED }
  d_step { away = epoch }
  d_step { epoch++; readmit = epoch; levelFloors() }
  d_step { findSuspects(); recall(OLD); recall(NEW); suspect[OLD] = 0; suspect[NEW] = 0 }
  d_step { send(OLD) }
  d_step { if :: EPOCH(st[OLD].version) == epoch -> land(NEW, st[OLD]) :: else fi; phase = OPEN }
}

/* The horizon rises only until a catch-up has begun, which must find every delete either behind it or as a tombstone. */
active proctype SweepAlone() {
  byte floor;
  d_step { away; floor = st[OLD].floor + FLOOR_STEP; st[OLD].floor = floor }
  d_step { readmit == away || BROKEN(LATE_HORIZON); st[OLD].horizon = VERSION(away, floor) }
  do
  :: d_step { SPENT(OLD, st[OLD].version) && !st[OLD].outbox; st[OLD].version = 0 }
  od
}
#endif

/* One delete is as good as a later one. */
#define LACKS(s) (st[s].write < acked && (st[s].present || ackedPresent))

/* The new store's record is not the one that the write was made on. What stands is then the authority's, and the other is saved. */
#define CONTESTED ((st[NEW].copied || st[NEW].version) && \
                   (st[NEW].present != base.present && !BROKEN(NO_ABSENT_RIVAL) || st[NEW].present && st[NEW].version > base.version))

inline settleUnfenced() {
  if
  :: BROKEN(NO_SETTLE) -> acknowledge(OLD)
  :: !BROKEN(NO_SETTLE) && CONTESTED && authority == NEW && (st[NEW].present || st[OLD].present) ->
     if :: !BROKEN(NO_VERSION_BACK) -> st[OLD].version = base.version :: else fi
  :: else ->
     /* Unless it is saved, what it replaces must be what it was made on, or absent as it is itself. */
     lost_write = !CONTESTED && st[NEW].copied && (st[NEW].present || st[OLD].present) &&
                  (st[NEW].present != base.present || st[NEW].present && st[NEW].write > base.write);
     assert(!lost_write);
     st[OLD].version = VERSION(epoch, MAX(MAX(COUNTER(st[OLD].version), COUNTER(st[NEW].version)), st[OLD].floor) + 1);
     st[OLD].outbox = 1; acknowledge(OLD)
  fi
}

#if RESTORES
/* No restore destroys the only copy, so until the copy has passed, the old store's takes back no write. */
active [RESTORES] proctype Restore() {
  Disk snapshot;
  bit s;
#if UNFENCED
  Parcel base;
  byte unfencedAt;    /* the disk's epoch, if it is from before the move */
#endif
  atomic {
    phase != STARTING;
#if UNFENCED
    unfencedAt = (phase == ALONE -> epoch : 0);
#endif
    if :: s = OLD; d_step { copy(snapshot, st[OLD]) } :: s = NEW; d_step { copy(snapshot, st[NEW]) } :: s = NEW fi
  }
  d_step {
    phase == OPEN && (s == NEW || st[NEW].copied || snapshot.write == st[OLD].write);
    if :: s == NEW && snapshot.layout != layout -> copy(snapshot, blank); snapshot.layout = layout :: else fi;
    copy(st[s], snapshot); copy(snapshot, blank); phase = RESTORED
  }
#if UNFENCED
  atomic {
    s == OLD && unfencedAt;
    base.present = st[OLD].present; base.version = st[OLD].version; base.write = st[OLD].write;
    if :: st[OLD].present = 1 :: base.present -> st[OLD].present = 0 fi;
    writes++; st[OLD].write = writes; st[OLD].version = VERSION(unfencedAt, COUNTER(base.version) + 1)
  }
  /* Nothing lands in the old store until its unfenced writes are settled. */
  d_step { epoch++; readmit = epoch; levelFloors(); settleUnfenced(); phase = RECALLING }
#else
  d_step { epoch++; readmit = epoch; levelFloors(); phase = RECALLING }
#endif
  d_step { drain(OLD); drain(NEW) }
  d_step { findSuspects(); recall(OLD); recall(NEW); suspect[OLD] = 0; suspect[NEW] = 0; phase = RECONCILING }
  d_step { send(OLD) }
  d_step {
    send(NEW); authority = authority && st[NEW].copied; phase = OPEN;
    /* A write that the readmit has settled may be read. */
    if :: st[OLD].write == st[NEW].write && st[OLD].write > acked -> acknowledge(OLD) :: else fi
  }
}
#endif

active proctype Invariant() {
  d_step {
    phase == OPEN;
    lost_write = LACKS(OLD) || st[NEW].copied && LACKS(NEW);
    assert(!lost_write);
    stores_differ = st[NEW].copied && !st[OLD].outbox && !st[NEW].outbox &&
                    (st[OLD].present != st[NEW].present || st[OLD].present && st[OLD].write != st[NEW].write);
    assert(!stores_differ)
  }
}
