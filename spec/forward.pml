/* A contract that does without old shards which are out of reach. Two old shards, each with one record, have been cut over to one new
 * server. Either old shard may go at any time, and return at any time, in the same run or another. A holder may die anywhere in its
 * commit. Any step of any orders that were ever given may be taken at any later time. README.md states the rules.
 */

mtype:mutant = { NONE, DETACH_AFTER_CONTRACT, CONTRACT_AFTER_DETACH, NO_GIVING_UP, LIST_IGNORES_IT, READMIT_IGNORES_IT, COMMITS_PREPARED,
                 KEEPS_PREPARED, NO_MARK, EITHER_MARK, ANY_RUN, SEARCH_IGNORES_IT };
#ifndef MUTANT
#define MUTANT NONE
#endif
#ifndef FAULTS
#define FAULTS 3
#endif
#define BROKEN(rule) (MUTANT == rule)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype:stage = { WINDOW, CONTRACTING, DETACHED };
mtype:seal = { IDLE, HELD, LOST, PREPARED, ORPHAN };

typedef Link {
  /* The old shard. A value is the number of the write that made it. */
  bit up = 1; bit oldValid = 1; bit oldServes; bit retired; byte oldEpoch = 1; byte inOld;
  /* The new server. givenUp is the epoch at which it last gave the old shard up. */
  bit valid = 1; bit open = 1; bit alone; bit reconciling; byte epoch = 1; byte givenUp; byte inNew;
  /* The commit under way. A parcel may land long after its holder has gone. */
  mtype:seal sealed = IDLE; bit parcel; bit landed; bit refused; bit rolledBack;
  /* The controllers: the last readmit with both stores, the last with the new one alone, and the run that each names. */
  bit forsaken; byte both; byte bothRun; byte lone; byte loneRun; byte mark;
  /* The clients. */
  byte written; byte acked; byte seen; bit paged; byte page
}
Link link[2];
#define L link[l]
/* The second link is only a neighbour: it writes, may be lost or not, and holds the server's fence. */
#define FIRST (l == 0)

mtype:stage stage = WINDOW;
byte epoch = 1, contractAt, boot, faults;
bit detachOrdered, restored;

/* Always false: they put a name in the message of a failed assertion. */
bit lost_write, went_back, refused_seen, torn_apart, two_authorities, search_missed, stays_closed;

/* A step that changes an open fence waits for the server's transactions, the prepared ones too. */
#define HOLDS(k) (link[k].sealed == HELD || link[k].sealed == PREPARED || link[k].sealed == ORPHAN)
#define QUIET (!HOLDS(0) && !HOLDS(1))
#define VOUCHES (L.up && L.oldValid && !L.oldServes && L.oldEpoch == L.epoch)
#define MAY_RECORD(at, named) (QUIET && L.epoch < at && (named == boot || BROKEN(ANY_RUN)) && (L.givenUp <= at || BROKEN(READMIT_IGNORES_IT)))
#define HAS_MARK (L.inNew >= L.mark || BROKEN(NO_MARK) || (BROKEN(EITHER_MARK) && L.inOld >= L.mark))

#define CAN_ORDER(k) (link[k].forsaken && !(link[k].alone && link[k].valid) && (link[k].lone == 0 || link[k].loneRun != boot))
#define HAS_ORDERS(k) (link[k].lone > 0 && link[k].loneRun == boot && !(link[k].alone && link[k].valid))
#define CAN_DROP(k) ((link[k].sealed == PREPARED || link[k].sealed == ORPHAN) && !BROKEN(KEEPS_PREPARED))
#define CAN_GO_ON(k) (CAN_ORDER(k) || (HAS_ORDERS(k) && (QUIET || CAN_DROP(k))) || link[k].sealed == HELD || link[k].sealed == PREPARED \
                      || (link[k].sealed == ORPHAN && !link[k].forsaken))
#define WAITS(k) (link[k].forsaken && !(link[k].alone && link[k].valid))

inline answer(value) {
  assert(refused_seen || !L.refused || value != L.written);
  assert(went_back || value >= L.seen || restored);
  L.seen = MAX(L.seen, value)
}

inline beginReadmit(at) { L.epoch = at; L.valid = 1; L.open = 0; L.alone = 0; L.reconciling = 1 }

inline goAlone() {
  /* A restored disk may lack what came after the last reported mark: both copies of that are gone. */
  assert(lost_write || L.inNew >= (restored -> L.mark : L.seen));
  L.open = 1; L.alone = 1; L.reconciling = 0; L.sealed = IDLE
}

inline restartNew(k) { link[k].valid = 0; link[k].sealed = (link[k].sealed == HELD -> LOST : (link[k].sealed == PREPARED -> ORPHAN : link[k].sealed)) }

init {
  bit l;
end:
  do
  :: l = 1 - l

  /* Clients. Each link has one write in the window, and one when it is alone. */
  :: atomic { L.valid && L.open && !L.alone && L.written == 0 -> L.written = 1; L.parcel = 1; if :: FIRST -> L.sealed = HELD :: L.sealed = PREPARED fi }
  :: d_step { L.parcel && L.up && L.oldValid && !L.oldServes && L.oldEpoch == 1 -> L.parcel = 0; L.landed = 1; L.inOld = 1 }
  :: d_step { FIRST && L.parcel && L.up -> L.parcel = 0; L.refused = 1 }
  :: d_step { L.landed && (L.sealed == HELD || L.sealed == PREPARED) -> L.sealed = IDLE; L.inNew = 1; L.acked = 1; L.seen = MAX(L.seen, 1) }
  :: d_step { L.sealed == HELD -> L.sealed = LOST }
  :: d_step { L.sealed == PREPARED -> L.sealed = ORPHAN }
  :: d_step { FIRST && L.valid && L.alone && L.acked < 2 -> L.inNew = 2; L.acked = 2; L.seen = 2 }
  :: d_step { FIRST && L.valid && L.open && (L.alone || (VOUCHES && L.sealed != LOST && L.sealed != ORPHAN)) -> answer(L.inNew) }
  /* Under earlier orders, lists and searches go by the old shard. */
  :: d_step { FIRST && L.up && L.oldValid && !L.paged -> L.paged = 1; L.page = L.inOld }
  :: d_step {
       L.paged && L.valid && VOUCHES && L.sealed == IDLE && !L.reconciling && (L.givenUp == 0 || BROKEN(LIST_IGNORES_IT)) ->
       L.seen = MAX(L.seen, L.page); L.paged = 0; L.page = 0
     }
  :: d_step { L.up && !L.retired && (L.givenUp == 0 || BROKEN(SEARCH_IGNORES_IT)) -> assert(search_missed || L.inOld >= L.acked || restored) }

  /* The resolver of any agent that reaches the old shard. */
  :: d_step {
       L.up && (L.sealed == ORPHAN || (L.sealed == LOST && L.valid && !L.reconciling && !L.alone)) ->
       L.parcel = 0; L.inNew = (L.landed -> 1 : L.inNew); L.sealed = IDLE
     }
  :: d_step { FIRST && L.valid && VOUCHES && L.sealed == IDLE && !L.alone && !L.reconciling && L.givenUp == 0 -> L.mark = L.inNew }

  /* Faults. */
  :: d_step { faults < FAULTS && L.up -> faults++; L.up = 0 }
  :: d_step { !L.up -> L.up = 1 }
  :: d_step { FIRST && !L.up -> L.up = 1; L.oldValid = 0 }
  :: d_step { faults < FAULTS -> faults++; boot++; restartNew(0); restartNew(1) }
  :: d_step {
       FIRST && faults < FAULTS && !L.alone && !link[1 - l].alone && L.inNew == 1 -> faults++; boot++; restartNew(0); restartNew(1);
       restored = 1; L.inNew = 0
     }

  /* The controllers. One log holds both the detach and the contract. */
  :: d_step { stage != DETACHED && L.both == 0 && L.lone == 0 && !L.retired && L.up && !(L.valid && L.oldValid) -> epoch++; L.both = epoch; L.bothRun = boot }
  :: d_step {
       contractAt == 0 && (stage == WINDOW || BROKEN(CONTRACT_AFTER_DETACH)) ->
       stage = CONTRACTING; epoch++; contractAt = epoch; link[0].forsaken = !link[0].up; link[1].forsaken = !link[1].up || (!link[0].up && link[1].reconciling)
     }
  :: d_step { !detachOrdered && (stage == WINDOW || BROKEN(DETACH_AFTER_CONTRACT)) -> stage = DETACHED; detachOrdered = 1 }
  :: d_step { CAN_ORDER(l) && HAS_MARK -> epoch++; L.lone = epoch; L.loneRun = boot }

  /* Steps with both stores. */
  :: d_step { FIRST && detachOrdered && L.up && L.oldValid -> L.oldServes = 1 }
  :: d_step { L.both > 0 && MAY_RECORD(L.both, L.bothRun) -> beginReadmit(L.both) }
  :: d_step {
       L.reconciling && L.valid && L.epoch == L.both && L.up && !L.oldServes ->
       assert(torn_apart || !(L.rolledBack && L.inOld > L.inNew));
       L.oldValid = 1; L.oldEpoch = L.epoch; L.inNew = MAX(L.inNew, L.inOld); L.reconciling = 0; L.open = 1; L.sealed = IDLE
     }
  :: d_step {
       contractAt > 0 && !L.forsaken && L.valid && L.open && !L.alone && VOUCHES && QUIET && L.sealed == IDLE ->
       L.oldEpoch = contractAt; L.retired = 1; goAlone()
     }

  /* Steps with the new store alone. */
  :: d_step { L.lone > L.givenUp -> L.givenUp = L.lone }
  :: d_step {
       L.lone > 0 && (L.givenUp == L.lone || BROKEN(NO_GIVING_UP)) && CAN_DROP(l) ->
       L.sealed = IDLE;
       if :: BROKEN(COMMITS_PREPARED) -> L.inNew = 1 :: else -> L.rolledBack = 1 fi
     }
  :: d_step { L.lone > 0 && L.givenUp == L.lone && L.sealed == LOST -> L.sealed = IDLE }
  :: d_step { L.lone > 0 && L.givenUp == L.lone && MAY_RECORD(L.lone, L.loneRun) -> beginReadmit(L.lone) }
  :: d_step { L.lone > 0 && L.valid && L.reconciling && L.epoch == L.lone -> goAlone() }

  :: d_step { L.alone && L.oldServes -> assert(two_authorities) }
  /* Unless a disk is behind, a link that was given up needs nothing more of its old shard. */
  :: d_step { (WAITS(0) || WAITS(1)) && !restored -> assert(stays_closed || CAN_GO_ON(0) || CAN_GO_ON(1)) }
  od
}
