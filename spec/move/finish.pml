/* At any moment everyone else may be gone. One fresh agent then carries out the last intent from its start,
 * and must leave one store open, the two equal, and the outboxes empty.
 */

#define SPARE parcel[COURIERS]
SCRATCH byte rounds, pass, side;

inline carry(what, sender) {
  take(SPARE, what, sender); land(SPARE);
  if
  :: SPARE.leg == LANDED -> clear(SPARE)
  :: SPARE.leg == REJECTED -> undo(SPARE)
  :: else
  fi
}

/* A rejected record takes a second round, for its undo. */
inline drainBoth() {
  for (rounds : 0 .. 7) {
    if :: CAN_DRAIN(rounds % 2) -> carry(DRAIN, rounds % 2) :: else fi
  }
}

inline reconcile() {
  for (side : OLD .. NEW) { seeDrained(side, epoch) }
  for (side : OLD .. NEW) {
    seeNothingToShip(side, epoch);
    if :: intent[epoch].step == SHIPPED(side) - 1 && CAN_SHIP(side) -> carry(SHIP, side) :: else fi
  }
  for (side : OLD .. NEW) { trust(side, epoch) }
}

/* A known limit: the old store is in doubt, so it can neither hold the new store's record nor have it undone. */
#define STUCK_IN_DOUBT \
  (!BROKEN(NEVER_STUCK) && st[OLD].doubt && st[NEW].version <= st[OLD].refused && \
   (st[NEW].outbox || st[NEW].version > st[OLD].version))
#define SINGLE (detached || contracting)

proctype Finish() {
  do
  :: d_step {
       !WAITING ->
       if
       :: IS(epoch, HANDOFF) -> closeSource(epoch)
       :: IS(epoch, READMIT) -> raise(OLD, epoch); raise(NEW, epoch); seeRaised(epoch)
       :: IS(epoch, GO_ALONE) -> goAlone(epoch)
       :: IS(epoch, RETIRE) -> retireOld(epoch); leaveOld(epoch)
       :: else
       fi;
       drainBoth();
       if
       :: IS(epoch, HANDOFF) -> seeSourceDrained(epoch)
       :: IS(epoch, READMIT) -> reconcile()
       :: else
       fi;
       if :: REACHED(epoch, READY) -> openTarget(epoch); seeDecline(epoch); reopenOld(epoch) :: else fi;
       if :: CAN_REPORT -> report() :: else fi;
       if :: CAN_COPY -> carry(COPY, OLD) :: else fi;

       if
       :: !STUCK_IN_DOUBT ->
          assert(no_authority || (reported && AT(authority, AUTHORITY(epoch)) && !st[authority].doubt));
          assert(no_authority || SINGLE || AT(OTHER(authority), MIRROR(epoch)));
          assert(stores_differ || SINGLE || st[OLD].rec == st[NEW].rec);
          assert(stuck_entry || (!st[authority].outbox && (SINGLE || !st[OTHER(authority)].outbox)));
          assert(refused_seen || (history[st[authority].rec] & undone) == 0)
       :: else
       fi
     }
  od
}
