/* The steps of an intent. Each is a compare-and-set, and does nothing unless its condition holds.
 * An inline named see... is a look that an executor must pass before it goes on.
 */

#define IS(e, k) (intent[e].kind == k)
#define REACHED(e, s) (intent[e].step >= (s))

/* A fence changes only once no transaction is past it. One may be lost at any time, so that stands for the wait. */
inline awaitHolder(in_store) { holding = holding && in_store == OLD }

inline close(s, e) {
  if :: VALID(s) && st[s].fence < MIRROR(e) && !st[s].alone -> awaitHolder(s); st[s].fence = MIRROR(e) :: else fi
}

inline open(s, e) {
  st[s].fence = AUTHORITY(e); st[s].stamp = e; st[s].valid = 1;
  opened = opened | BIT(e)
}

inline serveAlone(where, at) {
  awaitHolder(where); open(where, at);
  st[where].alone = 1; st[where].reconciling = 0; left[OTHER(where)] = 1;
  if :: !BROKEN(NO_DETACH_SETTLES) -> st[where].outbox = 0 :: else fi
}

/* ---- Handoff ---- */

#define SOURCE(e) OTHER(intent[e].to)
#define IS_AT(s, e) (VALID(s) && EPOCH(s) == (e))

inline closeSource(e) {
  close(SOURCE(e), e);
  if :: IS_AT(SOURCE(e), e) -> advance(e, CLOSED) :: else fi
}

/* An outbox that is empty at any other epoch may be that of a restored disk. */
inline seeSourceEmpty(e) {
  if
  :: intent[e].step == CLOSED && ((!st[SOURCE(e)].outbox && IS_AT(SOURCE(e), e)) || BROKEN(NO_DRAIN)) ->
     intent[e].step = READY
  :: else
  fi
}

/* ---- Opening, which ends a handoff or a readmit ---- */

#define OPENS(s, e) \
  ((VALID(s) || BROKEN(OPEN_REVALIDATES)) && (st[s].fence < AUTHORITY(e) || BROKEN(NO_OPEN_CAS)) && \
   (st[s].declined < (e) || BROKEN(OPENS_DECLINED)) && !st[s].alone && !st[s].reconciling)
#define CAN_DECLINE(e) \
  (intent[e].to == NEW && !intent[e].last && (OPENS(NEW, e) || (BROKEN(DECLINES_OPEN) && AT(NEW, AUTHORITY(e)))))

inline decline(e) { st[NEW].fence = MIRROR(e); st[NEW].declined = e }

/* At contract the old store may be behind, so the new one must never serve with it as its mirror. */
inline openTarget(e) {
  if
  :: OPENS(intent[e].to, e) ->
     if
     :: !st[intent[e].to].copied && !BROKEN(OPENS_UNCOPIED) -> if :: !intent[e].last -> decline(e) :: else fi
     :: else ->
        if
        :: intent[e].last && !BROKEN(CONTRACT_OPENS_MIRRORED) -> serveAlone(NEW, e)
        :: else -> open(intent[e].to, e)
        fi
     fi
  :: else
  fi
}

inline seeDecline(e) { if :: VALID(NEW) && st[NEW].declined == e -> advance(e, SAW_DECLINE) :: else fi }

inline reopenOld(e) {
  if
  :: REACHED(e, SAW_DECLINE) && OPENS(OLD, e) -> open(OLD, e); openedOld = openedOld | BIT(e)
  :: else
  fi
}

/* ---- Readmit ---- */

#define NAMED(s, e) (boot[s] == intent[e].runs[s])

inline recordRun(s, e) {
  if :: !st[s].valid -> st[s].valid = 1; st[s].admitted = e :: else fi
}

inline beginReadmit(s, e) {
  if
  :: st[s].fence < MIRROR(e) && (NAMED(s, e) || BROKEN(NO_NAMED_RUN)) ->
     awaitHolder(s); recordRun(s, e);
     st[s].fence = MIRROR(e); st[s].readmit = e; st[s].reconciling = 1;
     if :: !BROKEN(READMIT_KEEPS_ALONE) -> st[s].alone = 0 :: else fi;
     if :: !BROKEN(NO_RESTAMP) -> st[s].stamp = e :: else fi
  :: else
  fi
}

inline seeNewBegun(e) {
  if
  :: VALID(NEW) && st[NEW].readmit == e && !REACHED(e, SHIPPED(NEW)) ->
     advance(e, NEW_BEGUN); intent[e].sawEnded = intent[e].sawEnded || !st[NEW].reconciling
  :: else
  fi
}

/* Where either store has ended this readmit, another executor has reconciled them. */
inline seeOldBegun(e) {
  if
  :: IS_AT(OLD, e) && REACHED(e, NEW_BEGUN) && !REACHED(e, SHIPPED(NEW)) ->
     if
     :: intent[e].sawEnded || !st[OLD].reconciling -> intent[e].step = SHIPPED(NEW); intent[e].sawEnded = 0
     :: else -> advance(e, OLD_BEGUN)
     fi
  :: else
  fi
}

/* A commit that the new store has lost is left to the reconciling. */
inline seeEmpty(e) {
  if :: VALID(OLD) && (!st[OLD].outbox || BROKEN(NO_READMIT_DRAIN)) -> advance(e, DRAINED) :: else fi
}

/* After contract the old store needs nothing more, and may be unable to hold what the new one wrote alone. */
#define UNWANTED(s, e) ((s) == NEW && intent[e].last && !BROKEN(CONTRACT_SHIPS_BACK))
#define NOT_AHEAD(s, e) \
  (RECONCILING(s, e) && (!LISTED(s) || (RECONCILING(OTHER(s), e) && st[s].version <= st[OTHER(s)].version)))

inline seeNothingToShip(s, e) {
  if :: NOT_AHEAD(s, e) || UNWANTED(s, e) || BROKEN(NO_RECONCILE) -> advance(e, SHIPPED(s)) :: else fi
}

inline endReadmit(s, e) {
  if
  :: VALID(s) && (st[s].readmit == e || BROKEN(NO_END_CAS)) ->
     if :: s == NEW && st[NEW].reconciling -> emptySlot() :: else fi;
     st[s].reconciling = 0
  :: else
  fi
}

inline endAfterReconciling(which, of_epoch) {
  if
  :: REACHED(of_epoch, ENDED(which) - 1) && VALID(which) -> endReadmit(which, of_epoch); advance(of_epoch, ENDED(which))
  :: else
  fi
}

/* ---- Attach: a readmit that finds the old store serving alone has nothing to reconcile ---- */

#define SAW_ALONE 1
#define NEW_ENDED 2
#define SERVES_ALONE (st[OLD].alone && (VALID(OLD) || BROKEN(ATTACH_INVALID)))

/* An old store that is alone by a suspension or a detach has writes that no copy will bring. */
#define NEVER_DETACHED(e) (!reattachedAt || (e) < reattachedAt || BROKEN(ATTACHES_DETACHED))

inline seeOldAlone(e) {
  if
  :: SERVES_ALONE && (!st[OLD].reconciling || BROKEN(ATTACHES_SUSPENDED)) && NEVER_DETACHED(e) && !intent[e].attaching ->
     intent[e].attaching = SAW_ALONE
  :: else
  fi
}

inline endToAttach(e) {
  if
  :: intent[e].attaching && REACHED(e, NEW_BEGUN) && VALID(NEW) -> endReadmit(NEW, e); intent[e].attaching = NEW_ENDED
  :: else
  fi
}

inline attach(e) {
  if
  :: intent[e].attaching == NEW_ENDED && SERVES_ALONE && EPOCH(OLD) < e -> open(OLD, e); st[OLD].alone = 0
  :: else
  fi
}

/* ---- Detach, and the readmit of a detached store ---- */

inline detach(e) {
  if
  :: EPOCH(OLD) < e && (NAMED(OLD, e) || BROKEN(DETACH_ANY_RUN)) -> recordRun(OLD, e); serveAlone(OLD, e)
  :: else
  fi
}

/* ---- Contract ---- */

inline closeOld(e) {
  if :: !BROKEN(NO_CONTRACT_CLOSE) -> close(OLD, e) :: else fi;
  if :: IS_AT(OLD, e) || BROKEN(NO_CONTRACT_CLOSE) -> advance(e, CLOSED) :: else fi
}

inline contract(e) {
  if
  :: REACHED(e, (IS(e, READMIT) -> READY : CLOSED)) && (VALID(NEW) || BROKEN(CONTRACT_INVALID)) &&
     st[NEW].fence % 2 == 1 && !st[NEW].alone && EPOCH(NEW) <= e -> serveAlone(NEW, e)
  :: else
  fi
}

/* All executors of one intent: a step that one of them has reached may run again at any later time. */
proctype Executors(byte me) {
  do
  :: d_step { IS(me, HANDOFF) -> closeSource(me) }
  :: d_step { IS(me, HANDOFF) && intent[me].step == CLOSED -> seeSourceEmpty(me) }

  :: d_step { IS(me, READMIT) && st[NEW].fence < MIRROR(me) -> beginReadmit(NEW, me) }
  :: d_step { IS(me, READMIT) && st[NEW].readmit == me -> seeNewBegun(me) }
  :: d_step { IS(me, READMIT) && REACHED(me, NEW_BEGUN) && st[OLD].fence < MIRROR(me) -> beginReadmit(OLD, me) }
  :: d_step { IS(me, READMIT) && EPOCH(OLD) == me -> seeOldBegun(me) }
  :: d_step { IS(me, READMIT) && intent[me].step == DRAINED - 1 -> seeEmpty(me) }
  :: d_step { IS(me, READMIT) && intent[me].step == SHIPPED(OLD) - 1 -> seeNothingToShip(OLD, me) }
  :: d_step { IS(me, READMIT) && intent[me].step == SHIPPED(NEW) - 1 -> seeNothingToShip(NEW, me) }
  :: d_step { IS(me, READMIT) && REACHED(me, ENDED(NEW) - 1) -> endAfterReconciling(NEW, me) }
  :: d_step { IS(me, READMIT) && REACHED(me, ENDED(OLD) - 1) -> endAfterReconciling(OLD, me) }

  :: d_step { IS(me, READMIT) && SERVES_ALONE -> seeOldAlone(me) }
  :: d_step { intent[me].attaching -> endToAttach(me) }
  :: d_step { intent[me].attaching -> attach(me) }

  :: d_step { REACHED(me, READY) -> openTarget(me) }
  :: d_step { REACHED(me, READY) && DECLINE && CAN_DECLINE(me) -> decline(me) }
  :: d_step { intent[me].step == READY && st[NEW].declined == me -> seeDecline(me) }
  :: d_step { REACHED(me, SAW_DECLINE) -> reopenOld(me) }

  :: d_step { IS(me, GO_ALONE) -> close(NEW, me) }
  :: d_step { IS(me, GO_ALONE) -> detach(me) }

  :: d_step { IS(me, RETIRE) -> closeOld(me) }
  :: d_step { intent[me].last -> contract(me) }
  od
}
