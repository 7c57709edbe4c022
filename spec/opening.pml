/* When a link may open after a restart. Each store may restart, or come back on an earlier disk, and both may. The controllers hear of
 * marks late or never. README.md states the rules. move.pml shows that a readmit gives each store what the other has.
 */

mtype:mutant = { NONE, FORGETS_MARKS, REPORTS_EARLY, TRUSTS_UNCOPIED, LIFTS_DETACH, TRUSTS_SWEPT };
#ifndef MUTANT
#define MUTANT NONE
#endif
/* A row has either the sweep, or the load and the detach. Together they have 24 million states. */
#ifndef SWEEPS
#define SWEEPS 0
#endif
#define BROKEN(rule) (MUTANT == rule)

#define OLD 0
#define NEW 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A disk holds the first `writes` of the mirrored writes. A mark is 4 * readmit + writes. The first write is a delete. Once its
 * tombstone is swept, a new store that lacks it learns of it only by a whole copy, and has a gap until then. */
typedef Disk { byte writes; byte mark; bit loaded; bit alone; bit swept; bit whole; bit gap }
Disk disk[2], backup[2];

byte readmit = 1;
bit  open = 1;
bit  copied;       /* the new store has what was loaded into the old one past our triggers */
bit  oldRestarted;
byte agentMark;    /* the last mark that the agent has to report */

/* What the controllers have been told. */
byte mark;
bit  loaded, detached;

/* What the stores must hold: the writes before the reported mark, the load, and a write since the detach. */
byte owedWrites;
bit  owedLoad, owedAlone;

/* Always false: they put a name in the message of a failed assertion. */
bit lost_write, stays_closed;

#define BOTH_BEHIND (MAX(disk[OLD].mark, disk[NEW].mark) < mark && !BROKEN(FORGETS_MARKS))
#define BEFORE_THE_COPY (loaded && !copied && !disk[OLD].loaded && !BROKEN(TRUSTS_UNCOPIED))
#define BEFORE_THE_DETACH (detached && !disk[OLD].alone && !BROKEN(LIFTS_DETACH))
#define BEFORE_THE_SWEEP (!disk[NEW].whole && disk[NEW].swept && !disk[OLD].swept && !BROKEN(TRUSTS_SWEPT))
#define DOUBT (oldRestarted && (BOTH_BEHIND || BEFORE_THE_COPY || BEFORE_THE_SWEEP || BEFORE_THE_DETACH))

inline copy(to, from) {
  to.writes = from.writes; to.mark = from.mark; to.loaded = from.loaded; to.alone = from.alone;
  to.swept = from.swept; to.whole = from.whole; to.gap = from.gap
}

inline reconcile() {
  readmit++;
  disk[NEW].gap = disk[NEW].gap || (disk[NEW].writes == 0 && disk[OLD].swept && !disk[NEW].whole);
  disk[OLD].swept = disk[OLD].swept || disk[NEW].swept;
  disk[NEW].swept = disk[OLD].swept;
  disk[OLD].writes = MAX(disk[OLD].writes, disk[NEW].writes);
  disk[NEW].writes = disk[OLD].writes;
  disk[OLD].loaded = disk[OLD].loaded || copied;
  disk[OLD].alone = detached;
  /* The end of a readmit counts as its first mark. */
  disk[OLD].mark = 4 * readmit; disk[NEW].mark = 4 * readmit;
  open = 1; oldRestarted = 0
}

init {
  byte writes, faults;
  bit s, restored;
end:
  do
  :: d_step { open && !detached && writes < 2 -> writes++; disk[OLD].writes++; disk[NEW].writes++ }
  /* The old store first. The agent reports a mark only once both have it. */
  :: d_step { open && !detached -> agentMark = (BROKEN(REPORTS_EARLY) -> 4 * readmit + disk[OLD].writes : agentMark) }
  :: d_step { open && !detached -> disk[OLD].mark = 4 * readmit + disk[OLD].writes }
  :: d_step { open && !detached && disk[OLD].mark / 4 == readmit -> disk[NEW].mark = disk[OLD].mark; agentMark = disk[NEW].mark }
  :: d_step { agentMark > mark && agentMark / 4 == readmit -> mark = agentMark; owedWrites = MAX(owedWrites, mark % 4) }
  :: d_step { !SWEEPS && open && !copied && !detached -> disk[OLD].loaded = 1; loaded = 1; owedLoad = 1 }
  :: d_step { open && !detached && disk[OLD].loaded -> copied = 1 }
  :: d_step { SWEEPS && open -> disk[NEW].whole = 1; disk[NEW].gap = 0 }
  :: d_step { SWEEPS && open && disk[NEW].whole && disk[OLD].writes > 0 -> disk[NEW].swept = 1; disk[OLD].swept = 1 }
  :: d_step { !SWEEPS && open && !detached -> detached = 1; disk[OLD].alone = 1 }
  :: d_step { open && detached -> owedAlone = 1 }
  :: s = 1 - s
  :: d_step { open -> copy(backup[s], disk[s]) }
  :: d_step { faults < 2 -> faults++; open = 0; oldRestarted = oldRestarted || s == OLD }
  :: d_step { faults < 2 -> faults++; open = 0; oldRestarted = oldRestarted || s == OLD; copy(disk[s], backup[s]); restored = 1 }
  /* Plain restarts never need an operator. */
  :: d_step { !open && DOUBT -> assert(stays_closed || restored) }
  :: d_step {
       !open && !DOUBT ->
       assert(lost_write || !owedAlone || disk[OLD].alone);
       assert(lost_write || !disk[NEW].gap || disk[OLD].writes > 0);
       reconcile();
       assert(lost_write || (disk[OLD].writes >= owedWrites && (disk[OLD].loaded || !owedLoad)));
       restored = 0
     }
  /* The operator's statement gives up what the disks lack. */
  :: d_step { !open && DOUBT -> reconcile(); mark = 0; loaded = 0; owedWrites = 0; owedLoad = 0; owedAlone = 0; restored = 0 }
  od
}
