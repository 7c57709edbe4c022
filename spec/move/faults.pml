/* Restarts, and what must survive them. */

/* Whether a store is meant to hold every acknowledged write. */
#define UNHARMED(s) (!left[s] && !behind[s] && st[s].copied)
#define WHOLE(s) (UNHARMED(s) && !((s) == NEW && apart))

/* A suspended store still guards the old one against a restore, for as long as no write has one copy. */
#define GUARDS(s) (WHOLE(s) || (UNHARMED(s) && HAS(history[st[s].rec], seen)))

/* So does a detached one, against a disk from before the detach. */
#define GUARDS_DETACHED(disk) \
  (disk.fence < MIRROR(detachedAt) && !behind[NEW] && st[NEW].copied && HAS(history[st[NEW].rec], history[st[OLD].rec]))

/* The old store is on such a disk, so its data is not the only copy, and a later disk brings its own. */
#define BRINGS_DETACH(disk) (behind[OLD] && EPOCH(OLD) < detachedAt && disk.fence >= MIRROR(detachedAt))

#define SAME_DATA(a, b) \
  (a.version == b.version && a.outbox == b.outbox && a.copied == b.copied)

/* A restore always takes back the fence, but spares the data where that is the only copy. */
proctype Restart() {
  Store snapshot; bit s;
  atomic {
    if :: s = OLD :: s = NEW fi;
    if
    :: d_step { assign(snapshot, st[s]) }
    :: EMPTIES && s == OLD -> snapshot.copied = 1
    fi
  }
  d_step {
    if :: s == NEW -> emptySlot(); snapshot.outbox = 0 :: else fi;
    if
    :: !GUARDS(OTHER(s)) && !(s == OLD && (GUARDS_DETACHED(snapshot) || BRINGS_DETACH(snapshot))) -> assignData(snapshot, st[s])
    :: else
    fi;
    behind[s] = behind[s] || !SAME_DATA(snapshot, st[s]);
    assign(st[s], snapshot); st[s].valid = 0; boot[s]++;
    assign(snapshot, blank); s = 0
  }
}

#define KEEPS(s) (!WHOLE(s) || HAS(history[st[s].rec], acked))
#define SURVIVES (HAS(history[st[OLD].rec], acked) || HAS(history[st[NEW].rec], acked))

proctype Invariant() {
  d_step { !(KEEPS(OLD) && KEEPS(NEW) && SURVIVES) -> assert(lost_write) }
}
