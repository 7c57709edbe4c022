/*
 * Controllers crash, come back with any earlier disk or none, and found new generations. Raft itself is assumed: an entry is
 * committed in one step, on any majority of the voters.
 *
 * An id is not named. It is a member's bit in the masks of the foundings that know it, and a new id clears those bits.
 *
 * Checked: while only a minority of the disks are behind at once, whichever generation commits holds every confirmed command.
 */

/* -DMUTANT=name breaks one rule. */
mtype = {
  NONE,
  ANY_MAJORITY, /* the disks of any majority will do */
  NO_QUORUM,    /* one voter that kept running may go on with the member that has no vote */
  UNION_VOTES,  /* a log that ends within a change of voters is read as if both sets were one */
  NO_PLEDGE     /* a founding leaves no mark on the disks before it starts */
};

#ifndef MUTANT
#define MUTANT NONE
#endif
#ifndef N
#define N 3
#endif
#ifndef CRASHES
#define CRASHES 3
#endif
#ifndef GROUPS
#define GROUPS 3
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef FIRST_VOTERS
#define FIRST_VOTERS ALL
#endif
#define BROKEN(rule) (MUTANT == rule)
#if N == 3
#define ALL 7
#else
#define ALL 31
#endif
#define CHANGING (BROKEN(UNION_VOTES) -> ALL : 32)
#define MINORITY ((N - 1) / 2)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define QUORUM(set) (SIZE(set) / 2 + 1)

typedef Disk { byte number, index, voters, commands, pledged, pledgedTo };
Disk disk[N], backup[N];

/* heard and unpledged belong to its founding. seats are ids that may run in it, and running those that do. */
typedef Group { byte number, index, voters, commands, heard, unpledged, seats, running; bool begun };
Group group[GROUPS];

byte groups = 1, crashes, changes, backups, confirmed, waiting, behind, keptRunning = ALL;
bool lost_command;
byte i, j, best, top, unheard, proven;

inline copy(to, from) {
  to.number = from.number; to.index = from.index; to.voters = from.voters; to.commands = from.commands
}

inline newId(n) {
  for (j : 0 .. GROUPS - 1) { group[j].seats = group[j].seats & ~BIT(n); group[j].running = group[j].running & ~BIT(n) }
  waiting = waiting | BIT(n)
}

inline append(g, set) {
  group[g].index++;
  for (i : 0 .. N - 1) { if :: HAS(set, i) -> copy(disk[i], group[g]) :: else fi }
  skip
}

inline commit(g, set) {
  lost_command = group[g].commands != confirmed;
  assert(!lost_command);
  append(g, set);
  behind = behind & ~set;
  keptRunning = keptRunning | set;
  for (i : 0 .. N - 1) { if :: HAS(set, i) -> disk[i].pledged = 0; disk[i].pledgedTo = 0 :: else fi }
  skip
}

#define CAN_COMMIT(g, set) ((set & ~(group[g].running & group[g].voters)) == 0 && SIZE(set) >= QUORUM(group[g].voters))

/* Census.hearsEveryQuorum, and Founding up to its pledges. */
inline census(set) {
  best = N; top = 0;
  for (i : 0 .. N - 1) {
    if
    :: HAS(set, i) ->
      if :: !HAS(waiting, i) -> newId(i) :: else fi;
      if :: best == N || disk[i].number * 32 + disk[i].index > disk[best].number * 32 + disk[best].index -> best = i :: else fi;
      if :: disk[i].pledged > top -> top = disk[i].pledged :: else fi
    :: else
    fi
  }
  if :: disk[best].number > top -> top = disk[best].number :: else fi;
#define VOTERS disk[best].voters
  unheard = SIZE(VOTERS & ~set);
  proven = (SIZE(VOTERS & set) >= QUORUM(VOTERS) || BROKEN(NO_QUORUM)) &&
      (SIZE(VOTERS & ~(set & keptRunning)) < QUORUM(VOTERS) || QUORUM(VOTERS) - unheard > MINORITY || BROKEN(ANY_MAJORITY));
  for (i : 0 .. N - 1) {
    if :: HAS(set & VOTERS, i) && disk[i].pledged > disk[best].number && disk[i].pledgedTo != VOTERS -> proven = false :: else fi
  }
  if
  :: VOTERS != 0 && (set == ALL || proven) ->
    group[groups].number = top + 1;
    group[groups].commands = disk[best].commands;
    group[groups].voters = (set == ALL -> ALL : (BROKEN(NO_QUORUM) -> set : VOTERS));
    group[groups].heard = set;
    group[groups].seats = set;
    group[groups].unpledged = (BROKEN(NO_PLEDGE) -> 0 : set);
    groups++
  :: else
  fi;
  best = 0; top = 0; unheard = 0; proven = 0
}

/* One process for each set of members, so that no state holds a choice. */
active [ALL] proctype Some() provided (group[0].begun) {
#define SET (_pid + 1)
#define ONE (HAS(SET, 1) + 2 * HAS(SET, 2) + 3 * HAS(SET, 3) + 4 * HAS(SET, 4))
#define ALONE (SIZE(SET) == 1)
#define CRASH(n) crashes++; newId(n); keptRunning = keptRunning & ~SET
#define IN_GROUP(g) \
  :: d_step { confirmed == 0 && CAN_COMMIT(g, SET) -> commit(g, SET); confirmed++; group[g].commands++; append(g, SET) } \
  :: d_step { group[g].commands != confirmed && CAN_COMMIT(g, SET) -> commit(g, SET) } \
  /* The first voter that is not running in the set loses its vote. The entry that ends the change may reach one disk alone. */ \
  :: atomic { changes < CHANGES && group[g].voters == ALL && SET != ALL && CAN_COMMIT(g, SET) -> \
       d_step { changes++; group[g].voters = CHANGING; commit(g, SET); group[g].voters = ALL & ~(~SET & (SET + 1)) }; \
       if :: d_step { append(g, SET) } :: d_step { append(g, (SET & -SET)) } fi } \
  /* A member is admitted, with the fewest and last of the others. */ \
  :: d_step { ALONE && changes < CHANGES && (HAS(waiting, ONE) || HAS(group[g].running & ~group[g].voters, ONE)) \
         && CAN_COMMIT(g, (group[g].running & group[g].voters)) -> \
       changes++; top = group[g].running & group[g].voters; \
       do :: SIZE(top) > QUORUM(group[g].voters) -> top = top & (top - 1) :: else -> break od; \
       newId(ONE); waiting = waiting & ~SET; group[g].running = group[g].running | SET; \
       best = group[g].voters | SET; group[g].voters = CHANGING; commit(g, top); \
       group[g].voters = best; append(g, ((top & (top - 1)) | SET)); top = 0; best = 0 } \
  :: d_step { ALONE && (group[g].unpledged & -group[g].unpledged) == SET && HAS(group[g].seats, ONE) \
         && disk[ONE].pledged < group[g].number -> \
       newId(ONE); disk[ONE].pledged = group[g].number; disk[ONE].pledgedTo = group[g].voters; \
       group[g].seats = group[g].seats | SET; group[g].unpledged = group[g].unpledged & ~SET } \
  :: d_step { ALONE && HAS(group[g].seats & group[g].voters, ONE) \
         && (group[g].begun || group[g].unpledged == 0 && group[g].seats == group[g].heard) -> \
       newId(ONE); waiting = waiting & ~SET; group[g].begun = true; group[g].running = group[g].running | SET; \
       keptRunning = keptRunning | SET; copy(disk[ONE], group[g]) }
  do
  :: d_step { ALONE && crashes < CRASHES -> CRASH(ONE) }
  :: d_step { ALONE && backups < MINORITY ->
       backups++; copy(backup[ONE], disk[ONE]); backup[ONE].pledged = disk[ONE].pledged; backup[ONE].pledgedTo = disk[ONE].pledgedTo }
  :: d_step { ALONE && crashes < CRASHES && SIZE(behind | SET) <= MINORITY ->
       CRASH(ONE); behind = behind | SET;
       copy(disk[ONE], backup[ONE]); disk[ONE].pledged = backup[ONE].pledged; disk[ONE].pledgedTo = backup[ONE].pledgedTo }
  :: d_step { groups < GROUPS && SIZE(SET) > MINORITY -> census(SET) }
  IN_GROUP(0)
  IN_GROUP(1)
#if GROUPS > 2
  IN_GROUP(2)
#endif
  od
}

init {
  d_step {
    group[0].number = 1; group[0].voters = ALL; group[0].running = ALL;
    append(0, ALL);
    group[0].voters = FIRST_VOTERS; append(0, FIRST_VOTERS); j = GROUPS;
    group[0].begun = true
  }
}
