/* The controllers, as one correct log. They may hear of a restart late, and commit other intents first. */

inline commit(what, target) {
  epoch++; reported = 0; authority = target; served = served || (SUSPENDS && authority == NEW);
  intent[epoch].kind = what; intent[epoch].to = authority; intent[epoch].last = contracting
}

inline commitReadmit(side) {
  commit(READMIT, side);
  intent[epoch].runs[OLD] = named[OLD]; intent[epoch].runs[NEW] = named[NEW];
  if :: BROKEN(DETACH_TRUSTS_UNREPORTED) -> trusted = named[OLD] :: else fi
}

inline commitAlone(oldRun) {
  commit(GO_ALONE, OLD);
  if :: !detached -> detachedAt = epoch :: else fi;
  detached = 1; named[OLD] = oldRun; intent[epoch].runs[OLD] = oldRun
}

#define NEW_IS_AWAY (IS(epoch, SUSPEND) && !intent[epoch].catches)

/* A disk that has a fence from since the new store was last sent anything holds all that it does. */
#define HOLDS_SUSPENSION \
  ((NEW_IS_AWAY || BROKEN(REOPENS_IN_CATCH_UP) && IS(epoch, SUSPEND)) && (EPOCH(OLD) >= awaySince || BROKEN(REOPENS_ANY_DISK)))

inline commitSuspension(withNew) {
  if :: NEW_IS_AWAY && !withNew :: else -> awaySince = epoch + 1 fi;
  commit(SUSPEND, OLD);
  lastSuspension = epoch; named[OLD] = trusted; intent[epoch].runs[OLD] = trusted;
  if :: withNew -> named[NEW] = boot[NEW]; intent[epoch].runs[NEW] = boot[NEW]; intent[epoch].catches = 1 :: else fi
}

inline seeRuns() { named[OLD] = boot[OLD]; named[NEW] = boot[NEW] }

/* `start`, or the controllers for an old server that may not apply the detach. The new store keeps what it has. */
inline reattach() {
  commitSuspension(0);
  awaySince = (BROKEN(AWAY_SINCE_START) -> 1 : detachedAt);
  detached = 0; detachReported = 0; served = 0;
  if :: !reattachedAt -> reattachedAt = epoch :: else fi
}

/* `rollback --all` and another `start`. The new store is built again, and with it the token that names its run. */
inline startAfresh() {
  layout = epoch + 1; assign(st[NEW], blank); holding = 0;
  if :: !BROKEN(AFRESH_KEEPS_RUN) -> boot[NEW]++ :: else fi;
  detached = 0; detachReported = 0; left[NEW] = 0; served = 0; apart = 0;
  seeRuns(); commitReadmit(OLD)
}

/* The look behind a report may be old, so all that a report proves is that some store was opened. */
#define CAN_REPORT \
  (!reported && (opened & BIT(epoch)) && (!contracting || left[OLD]) && \
   (!IS(epoch, SUSPEND) || caughtUp == epoch || BROKEN(CUTS_OVER_SUSPENDED)))

inline report() {
  reported = 1; detachReported = detached;
  if :: (openedOld & BIT(epoch)) && !BROKEN(KEEPS_DECLINED_ROUTE) -> authority = OLD :: else fi;
  if :: IS(epoch, READMIT) || IS(epoch, GO_ALONE) -> trusted = intent[epoch].runs[OLD] :: else fi;
  if :: IS(epoch, READMIT) && NAMED(OLD, epoch) -> behind[OLD] = 0 :: else fi;
  if :: IS(epoch, READMIT) && NAMED(NEW, epoch) -> behind[NEW] = 0 :: else fi;
  if :: IS(epoch, READMIT) -> apart = 0; left[NEW] = 0 :: else fi
}

/* Once contract is reported the move is over. */
#define MORE (epoch <= INTENTS && !(contracting && reported))
#define PAIRED (!detached && !contracting)
#define RESTARTED(s) (boot[s] != named[s])
#define MAY_LOSE_NEW (PAIRED && ((SUSPENDS && !served) || (IS(epoch, SUSPEND) && !reported)))
#define LOST_DETACH (detachReported && EPOCH(OLD) < detachedAt && !BROKEN(ALONE_ON_ANY_DISK))
#define WAITING (RESTARTED(OLD) || (RESTARTED(NEW) && !detached))

proctype Controller() {
  do
  :: d_step { CAN_REPORT -> report() }

  /* Cutover or rollback, and a rollback that overtakes. */
  :: d_step { MORE && PAIRED && (reported || BROKEN(HANDOFF_OVERTAKES)) -> commit(HANDOFF, OTHER(authority)) }
  :: d_step { MORE && PAIRED && !reported && authority == NEW -> commitReadmit(OLD) }

  :: d_step { MORE && WAITING && !detached -> seeRuns(); commitReadmit(authority) }
  :: d_step { MORE && WAITING && detached && (detachReported || BROKEN(ALONE_BEFORE_REPORT)) && !LOST_DETACH ->
              commitAlone(boot[OLD]) }

  :: d_step { MORE && MAY_LOSE_NEW -> commitSuspension(0) }
  :: d_step { MORE && MAY_LOSE_NEW -> commitSuspension(1) }
  :: d_step { MORE && MAY_LOSE_NEW && boot[OLD] != trusted && HOLDS_SUSPENSION -> trusted = boot[OLD]; behind[OLD] = 0; commitSuspension(0) }

  :: d_step { MORE && DETACH && PAIRED -> commitAlone(trusted) }
  /* The operator states, truly, that the old store lost nothing. */
  :: d_step { MORE && DETACH && !contracting && (!detachReported || LOST_DETACH) && boot[OLD] != trusted && !behind[OLD] &&
              (!detached || RESTARTED(OLD)) -> commitAlone(boot[OLD]) }
  :: d_step { MORE && REATTACH && detached -> reattach() }
  :: d_step { MORE && AFRESH && detached && detachReported -> startAfresh() }

  :: d_step { MORE && CONTRACT && PAIRED && reported && authority == NEW -> contracting = 1; commit(RETIRE, NEW) }
  od
}
