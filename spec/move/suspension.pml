/* A suspension: the old store goes on alone and, if the intent names a run of the new one, catches that up while it is open. */

#define MAY_SUSPEND(e) (EPOCH(OLD) < (e) && (NAMED(OLD, e) || BROKEN(SUSPENDS_ANY_RUN)))

/* From here on the waiting writes are acknowledged, though they are still posted. */
inline beginSuspension(e) {
  if :: MAY_SUSPEND(e) && st[OLD].readmit < e -> st[OLD].readmit = e; apart = 1 :: else fi
}

inline suspend(e) {
  if
  :: MAY_SUSPEND(e) ->
     recordRun(OLD, e); open(OLD, e);
     st[OLD].alone = 1; st[OLD].outbox = 0; st[OLD].readmit = e; st[OLD].reconciling = 1; apart = 1;
     left[NEW] = 0
  :: else
  fi;
  if :: intent[e].catches && RECONCILING(OLD, e) && EPOCH(OLD) == e -> advance(e, FENCED) :: else fi
}

inline beginCatchUp(e) {
  if
  :: REACHED(e, FENCED) ->
     beginReadmit(NEW, e);
     if :: VALID(NEW) && st[NEW].readmit == e -> advance(e, CAUGHT) :: else fi
  :: else
  fi
}

/* A pass that lists the record ends when that lands. */
inline seeNothingToSend(e) {
  if
  :: IN_A_PASS(e) && RECONCILING(OLD, e) && (!TO_BE_SENT(e) || BROKEN(NO_PASS)) -> intent[e].step++
  :: else
  fi
}

inline resume(e) {
  if
  :: REACHED(e, CAUGHT) && VALID(OLD) ->
     if :: st[OLD].reconciling && (EPOCH(OLD) == e || BROKEN(RESUMES_ANY_EPOCH)) -> st[OLD].alone = 0 :: else fi;
     advance(e, RESUMED)
  :: else
  fi
}

inline endAtNew(e) { if :: REACHED(e, SENT) && VALID(NEW) -> endReadmit(NEW, e); advance(e, NEW_WHOLE) :: else fi }

inline endAtOld(e) {
  if
  :: REACHED(e, NEW_WHOLE) && RECONCILING(OLD, e) ->
     endReadmit(OLD, e); apart = 0; caughtUp = e;
     if :: NAMED(NEW, e) -> behind[NEW] = 0 :: else fi
  :: else
  fi
}

proctype Suspender(byte me) {
  do
  :: d_step { IS(me, SUSPEND) && EPOCH(OLD) < me -> beginSuspension(me) }
  :: d_step { IS(me, SUSPEND) && EPOCH(OLD) <= me -> suspend(me) }
  :: d_step { IS(me, SUSPEND) && REACHED(me, FENCED) -> beginCatchUp(me) }
  :: d_step { IN_A_PASS(me) -> seeNothingToSend(me) }
  :: d_step { IS(me, SUSPEND) && REACHED(me, CAUGHT) -> resume(me) }
  :: d_step { IS(me, SUSPEND) && REACHED(me, SENT) -> endAtNew(me) }
  :: d_step { IS(me, SUSPEND) && REACHED(me, NEW_WHOLE) -> endAtOld(me) }
  od
}
