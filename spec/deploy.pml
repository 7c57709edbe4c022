/* A deploy: a transaction that changes a whole database's schema after cutover. README.md states the rules.
 *
 * A store's content is the list of what it has taken, as digits: 1 for a write, 2 for the deploy. commit.pml has a write's own steps,
 * so here it reaches both stores at once. Any number of agents run, and each may stop or be late at any step.
 */

mtype:mutant = { NONE, NO_OFFER, SKIPS_HOLDER_CHECK, FORGETS_NO, YES_BEFORE_NOTE, FINISHES_EARLY, IGNORES_FENCE, CLEARS_UNSENT };
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define WRITE 1
#define DEPLOY 2
#define AND_THEN(content, entry) (3 * (content) + (entry))

mtype:holder = { UNBEGUN, SEALED, COMMITTED, GONE };
mtype:word = { SILENT, YES, NO };

/* The new store. */
short inNew;
mtype:holder holder = UNBEGUN;
bit offered, noted, takenIn;

/* The old store. */
short inOld;
mtype:word decision = SILENT;
bit detached;
/* Its content as of the write that its outbox names, or 0. */
short posted;

/* What agents have seen, and what the holder has heard. */
bit hasOffered, mayLand;
mtype:word ofCarrier = SILENT, ofFinisher = SILENT, heard = SILENT;

short scriptFollows;
byte writes;
bit acknowledged, restored;

/* Always false: they put a name in the message of a failed assertion. */
bit stores_differ, lost_deploy, out_of_order;

#define IS_SHUT (holder == SEALED || offered)

inline decide(into) {
  into = (decision == YES -> YES : NO);
  decision = (decision == YES || BROKEN(FORGETS_NO) -> decision : NO)
}

init {
  do
  /* Stores at different amendments exchange nothing. */
  :: d_step { !IS_SHUT && !detached && !posted && writes < 2 && (decision == YES) == takenIn ->
              writes++; inNew = AND_THEN(inNew, WRITE); inOld = AND_THEN(inOld, WRITE) }
  :: d_step { holder == UNBEGUN -> holder = SEALED; scriptFollows = inNew }
  :: d_step { holder == SEALED && heard == YES -> holder = COMMITTED; inNew = AND_THEN(inNew, DEPLOY); acknowledged = 1 }
  /* It is refused, dies, falls silent, or its server restarts. */
  :: d_step { holder == SEALED -> holder = GONE }

  /* Deployer.carry */
  :: d_step { holder != UNBEGUN && !hasOffered -> hasOffered = 1; offered = !BROKEN(NO_OFFER) }
  :: d_step { hasOffered && (holder == SEALED || BROKEN(SKIPS_HOLDER_CHECK)) -> mayLand = 1 }
  :: d_step { mayLand && decision == SILENT && (!detached || BROKEN(IGNORES_FENCE)) ->
              assert(out_of_order || inOld == scriptFollows);
              mayLand = 0; decision = YES; inOld = AND_THEN(inOld, DEPLOY) }
  :: d_step { holder != UNBEGUN && ofCarrier == SILENT -> decide(ofCarrier) }
  :: d_step { ofCarrier == YES && offered -> noted = 1 }
  :: d_step { ofCarrier == NO || ofCarrier == YES && (noted || BROKEN(YES_BEFORE_NOTE)) -> heard = ofCarrier }

  /* Deployer.finish */
  :: d_step { offered && !noted && ofFinisher == SILENT && (holder != SEALED || BROKEN(FINISHES_EARLY)) -> decide(ofFinisher) }
  :: d_step { offered && !noted && ofFinisher == NO -> offered = 0 }
  /* That, and Deployer.catchUp. */
  :: d_step { !takenIn && (noted || ofFinisher == YES || decision == YES) && (holder != SEALED || BROKEN(FINISHES_EARLY)) ->
              inNew = (holder == COMMITTED -> inNew : AND_THEN(inNew, DEPLOY)); takenIn = 1; offered = 0 }
  :: d_step { takenIn && decision != YES && !detached && !posted -> decision = YES; inOld = AND_THEN(inOld, DEPLOY) }
  /* PostgresDeploys.clearWhatHasArrived. move.pml has the outbox of a disk that lacks no deploy. */
  :: d_step { takenIn && posted && (posted <= scriptFollows || BROKEN(CLEARS_UNSENT)) -> posted = 0 }

  /* The old store goes back to just before its yes. Its fence is void, so nothing lands before it has caught up.
   * The disk may have its last write in flight, or a further one that never left it. */
  :: atomic { decision == YES && !takenIn && !restored && !detached ->
              restored = 1; decision = NO; inOld = scriptFollows; ofFinisher = SILENT;
              if
              :: skip
              :: posted = inOld
              :: inOld = AND_THEN(inOld, WRITE); posted = inOld
              fi }
  :: d_step { !detached && !restored -> detached = 1; inOld = AND_THEN(inOld, WRITE) }

  :: d_step { !IS_SHUT && !detached && !posted && (decision == YES) == takenIn -> assert(stores_differ || inNew == inOld) }
  :: d_step { acknowledged -> assert(lost_deploy || decision == YES || restored && (noted || takenIn)) }
  od
}
