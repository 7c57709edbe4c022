/* A move between stores: one link, one slice, one key. README.md states the rules and the assumptions.
 *
 * A d_step is one transaction at one store, or one entry of the controllers' log. Any process may pause
 * between two of them for any time, and a crash is a pause for ever.
 */

#ifndef WRITES
#define WRITES 2      /* the first is a delete */
#endif
#ifndef INTENTS
#define INTENTS 2     /* in any order that the controller allows */
#endif
#ifndef RESTARTS
#define RESTARTS 0    /* each restores any earlier snapshot of either store */
#endif
#ifndef COURIERS
#define COURIERS 1    /* records on their way at once */
#endif
#ifndef FIRST
#define FIRST OLD     /* the authority at epoch 1 */
#endif

/* Each of these is 0 or 1. */
#ifndef ATTACH
#define ATTACH 0      /* start with the old store alone, and the new one empty */
#endif
#ifndef DETACH
#define DETACH 0
#endif
#ifndef REATTACH
#define REATTACH 0
#endif
#ifndef AFRESH
#define AFRESH 0      /* a move may be removed and started again; not with RESTARTS */
#endif
#ifndef SUSPENDS
#define SUSPENDS 0
#endif
#ifndef DECLINE
#define DECLINE 0     /* the new store may find a misfit at any moment */
#endif
#ifndef CONTRACT
#define CONTRACT 0
#endif
#ifndef READS
#define READS 0       /* a read that pauses; reads that do not are always there */
#endif
#ifndef LISTS
#define LISTS 0
#endif
#ifndef OWN
#define OWN 0         /* a write may pack its own parcel */
#endif
#ifndef EMPTIES
#define EMPTIES 0     /* the old store may come back with nothing but its tables */
#endif
#ifndef SAFETY_ONLY
#define SAFETY_ONLY 0 /* without Finish, so that a mutant runs on until a client is wronged */
#endif

/* -DMUTANT=name breaks one rule. */
mtype:mutant = {
  NONE,
  NO_BARRIER, NO_BARRIER_VALID, NO_SETTLED_READS, NO_ADMITTED_AT, NO_TAKE_VALID, EARLIER_ROUND, ACK_ON_HIGHER,
  LATE_STAMP, NO_COPY_GUARD, NO_TOMBSTONE, NO_COPY_FENCE,
  NO_DRAIN, NO_OPEN_CAS, OPEN_REVALIDATES, HANDOFF_OVERTAKES,
  NO_VALIDITY, NO_NAMED_RUN, NO_RESTAMP, NO_READMIT_DRAIN, NO_RECONCILE, NO_END_CAS, NO_FILL,
  OPENS_UNCOPIED, OPENS_DECLINED, DECLINES_OPEN, KEEPS_DECLINED_ROUTE,
  DETACH_ANY_RUN, DETACH_TRUSTS_UNREPORTED, ALONE_BEFORE_REPORT, ALONE_ON_ANY_DISK, NO_DETACH_SETTLES,
  NO_LIST_ROUND, NO_LIST_RUN, ROUTE_PAST_ORDERS, EARLY_ROUTE,
  SEALED_AT_ANY_FENCE, NO_ROLL_FORWARD, NO_LIST_DRAIN,
  NO_CONTRACT_CLOSE, CONTRACT_INVALID, CONTRACT_SHIPS_BACK, CONTRACT_OPENS_MIRRORED,
  ATTACH_INVALID, READMIT_KEEPS_ALONE, COPY_WHILE_ALONE, AFRESH_KEEPS_RUN, ATTACHES_DETACHED, AWAY_SINCE_START,
  SUSPENDS_ANY_RUN, ACK_BEFORE_FENCE, NO_BACKLOG, NO_PASS, RESUMES_ANY_EPOCH,
  ATTACHES_SUSPENDED, CUTS_OVER_SUSPENDED, REOPENS_ANY_DISK, REOPENS_IN_CATCH_UP, SHOWS_WRITE_IN_FLIGHT, SHOWS_RECORD_BEFORE,
  OWN_AT_ANY_FENCE, LANDED_ANY_VERSION
};
#ifdef MUTANT
#define SCRATCH        /* Spin's breadth-first search cannot leave a variable out of the state */
#else
#define SCRATCH hidden
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#if LISTS && INTENTS > 3
#error Readers lists at epochs 1 to 4 only
#endif

#include "move/state.pml"
#include "move/clients.pml"
#include "move/couriers.pml"
#include "move/executors.pml"
#include "move/suspension.pml"
#include "move/controller.pml"
#include "move/faults.pml"
#include "move/finish.pml"

init {
  byte i;
  atomic {
    d_step {
      history[1] = BIT(1); seen = BIT(1);
      intent[1].to = FIRST; opened = BIT(1);
      st[FIRST].fence = AUTHORITY(1); st[FIRST].stamp = 1;
      st[OLD].valid = 1; st[OLD].rec = 1; st[OLD].version = UNWRITTEN; st[OLD].copied = 1;
      if
      :: ATTACH -> st[OLD].alone = 1; layout = 2; commitReadmit(OLD)
      :: else ->
         st[OTHER(FIRST)].fence = MIRROR(1);
         st[NEW].valid = 1; st[NEW].rec = 1; st[NEW].version = UNWRITTEN; st[NEW].copied = 1
      fi
    }
#if RESTARTS
    for (i : 1 .. RESTARTS) { run Restart() }
#endif
    for (i : 0 .. COURIERS - 1) { run Courier(i) }
    for (i : 2 .. INTENTS + 1) { run Executors(i) }
#if SUSPENDS || REATTACH
    for (i : 2 .. INTENTS + 1) { run Suspender(i) }
#endif
    run Writers(); run Readers(); run Controller(); run Invariant();
#if !SAFETY_ONLY
    run Finish()
#endif
  }
}
