/* At any moment everyone else may be gone. One fresh agent then carries out the last intent from its start,
 * and must leave one store open, the two equal, and nothing in flight.
 */

#define SPARE parcel[COURIERS]
SCRATCH byte side;

inline carry(what, sender) {
  take(SPARE, what, sender); land(SPARE);
  if :: SPARE.leg == LANDED -> clear(SPARE) :: else fi
}

inline drainBoth() {
  if :: CAN_DRAIN -> carry(DRAIN, OLD) :: else fi;
  holding = 0;
  if :: CAN_RESOLVE -> resolve() :: else fi
}

inline reconcile() {
  seeEmpty(epoch);
  for (side : OLD .. NEW) {
    seeNothingToShip(side, epoch);
    if :: intent[epoch].step == SHIPPED(side) - 1 && CAN_SHIP(side) -> carry(SHIP, side) :: else fi
  }
  endAfterReconciling(NEW, epoch); endAfterReconciling(OLD, epoch)
}

inline beginAfresh() {
  intent[epoch].step = 0; intent[epoch].attaching = 0; intent[epoch].sawEnded = 0;
  if
  :: IS(epoch, HANDOFF) -> closeSource(epoch)
  :: IS(epoch, READMIT) ->
     seeOldAlone(epoch); beginReadmit(NEW, epoch); seeNewBegun(epoch);
     if
     :: intent[epoch].attaching -> endToAttach(epoch); attach(epoch)
     :: else -> beginReadmit(OLD, epoch); seeOldBegun(epoch)
     fi
  :: IS(epoch, GO_ALONE) -> detach(epoch)
  :: IS(epoch, RETIRE) -> closeOld(epoch); contract(epoch)
  :: else
  fi
}

#define SINGLE (detached || contracting)

inline judge() {
  if :: CAN_REPORT -> report() :: else fi;
  drainBoth();
  if :: CAN_COPY -> carry(COPY, OLD) :: else fi;

  assert(no_authority || (reported && AT(authority, AUTHORITY(epoch)) && !st[authority].reconciling));
  assert(no_authority || SINGLE || (AT(OTHER(authority), MIRROR(epoch)) && !st[OTHER(authority)].reconciling));
  assert(stores_differ || SINGLE || st[OLD].rec == st[NEW].rec);
  assert(stuck_entry || (!st[authority].outbox && (SINGLE || !st[OTHER(authority)].outbox)));
  assert(refused_seen || (history[st[authority].rec] & refused) == 0)
}

inline pass() {
  seeNothingToSend(epoch);
  if :: IN_A_PASS(epoch) && CAN_SHIP(OLD) -> carry(SHIP, OLD) :: else fi
}

proctype Finish() {
  do
  :: d_step {
       !WAITING && !IS(epoch, SUSPEND) ->
       beginAfresh();
       drainBoth();
       if
       :: IS(epoch, HANDOFF) -> seeSourceEmpty(epoch)
       :: IS(epoch, READMIT) -> reconcile()
       :: else
       fi;
       if :: REACHED(epoch, READY) -> openTarget(epoch); seeDecline(epoch); reopenOld(epoch) :: else fi;
       judge()
     }
#if SUSPENDS || REATTACH
  :: d_step {
       !WAITING && IS(epoch, SUSPEND) ->
       suspend(epoch); beginCatchUp(epoch); pass(); resume(epoch); pass(); endAtNew(epoch); endAtOld(epoch);
       if
       :: intent[epoch].catches -> judge()
       :: else -> assert(no_authority || (AT(OLD, AUTHORITY(epoch)) && st[OLD].alone))
       fi
     }
#endif
  od
}
