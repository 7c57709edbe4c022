/* The steps of an intent. Each is a compare-and-set, and does nothing unless its condition holds. */

#define IS(e, k) (intent[e].kind == k)
#define REACHED(e, s) (intent[e].step >= (s))

/* Every transaction on the new store names the layout that its orders name. */
#define USABLE(s, e) (VALID(s) && SAME_LAYOUT(s, e))

inline close(s, e) {
  if
  :: USABLE(s, e) && st[s].fence < MIRROR(e) -> st[s].fence = MIRROR(e); st[s].retired = intent[e].last
  :: else
  fi
}

inline open(s, e, solo) {
  st[s].fence = AUTHORITY(e); st[s].stamp = e; st[s].alone = solo; st[s].valid = 1;
  if :: solo && !BROKEN(NO_DETACH_SETTLES) -> st[s].outbox = 0 :: else fi;
  if :: solo -> left[OTHER(s)] = 1 :: else fi;
  opened = opened | BIT(e)
}

/* ---- Handoff, and the end of a readmit ---- */

#define SOURCE(e) OTHER(intent[e].to)

/* The executor goes on even where the store refused. */
inline closeSource(e) { close(SOURCE(e), e); advance(e, RAISED) }

/* An empty outbox proves nothing on a disk that was restored after the intent was committed. */
#define SEEN_EMPTY(s, e) \
  (!st[s].outbox && (USABLE(s, e) || BROKEN(NO_DRAIN_VALID)) && (st[s].admitted <= (e) || BROKEN(NO_DRAIN_RUN)))

inline seeSourceDrained(e) {
  if
  :: intent[e].step == RAISED && (SEEN_EMPTY(SOURCE(e), e) || BROKEN(NO_DRAIN)) -> intent[e].step = READY
  :: else
  fi
}

#define OPENS(s, e) \
  (SAME_LAYOUT(s, e) && (VALID(s) || BROKEN(OPEN_REVALIDATES)) && (st[s].fence < AUTHORITY(e) || BROKEN(NO_OPEN_CAS)))
#define CAN_DECLINE(e) \
  (intent[e].to == NEW && !intent[e].last && \
   (OPENS(NEW, e) || (BROKEN(DECLINES_OPEN) && AT(NEW, AUTHORITY(e)) )))

inline decline(e) { st[NEW].fence = MIRROR(e); st[NEW].declined = e }

inline openTarget(e) {
  if
  :: OPENS(intent[e].to, e) && (st[intent[e].to].declined != e || BROKEN(OPENS_DECLINED)) ->
     if
     :: st[intent[e].to].copied || BROKEN(OPENS_UNCOPIED) -> open(intent[e].to, e, intent[e].last)
     :: else -> decline(e)
     fi
  :: else
  fi
}

/* The executor may pause between seeing the decline and opening the old store. */
#define SAW_DECLINE (READY + 1)
inline seeDecline(e) { if :: USABLE(NEW, e) && st[NEW].declined == e -> advance(e, SAW_DECLINE) :: else fi }

inline reopenOld(e) {
  if
  :: REACHED(e, SAW_DECLINE) && OPENS(OLD, e) -> open(OLD, e, 0); openedOld = openedOld | BIT(e)
  :: else
  fi
}

/* ---- Readmit ---- */

#define NAMED(s, e) (boot[s] == intent[e].runs[s])

inline recordRun(s, e) {
  if :: !st[s].valid -> st[s].valid = 1; st[s].admitted = e; st[s].doubt = 1 :: else fi
}

inline raise(s, e) {
  if
  :: st[s].fence < MIRROR(e) && SAME_LAYOUT(s, e) && (NAMED(s, e) || BROKEN(NO_NAMED_RUN)) ->
     recordRun(s, e);
     st[s].fence = MIRROR(e); st[s].retired = s == OLD && intent[e].last;
     if :: !BROKEN(NO_RESTAMP) -> st[s].stamp = e :: else fi
  :: else
  fi
}

/* A store that has passed the epoch does not stop the executor, and one that is not valid does. */
#define RAISED_TO(s, e) (USABLE(s, e) && st[s].fence >= MIRROR(e))
inline seeRaised(e) { if :: RAISED_TO(OLD, e) && RAISED_TO(NEW, e) -> advance(e, RAISED) :: else fi }

inline seeDrained(s, e) {
  if :: SEEN_EMPTY(s, e) || BROKEN(NO_READMIT_DRAIN) -> advance(e, DRAINED(s)) :: else fi
}

/* After contract the old store needs nothing more, and may be unable to hold what the new one wrote alone. */
#define UNWANTED(s, e) ((s) == NEW && intent[e].last && !BROKEN(CONTRACT_SHIPS_BACK))

/* The comparison checks no fence. */
inline seeNothingToShip(s, e) {
  if
  :: st[s].version <= st[OTHER(s)].version || st[s].version == UNWRITTEN || UNWANTED(s, e) || BROKEN(NO_RECONCILE) ->
     shipped(s, e)
  :: else
  fi
}

inline clearDoubt(s, e) {
  if
  :: USABLE(s, e) && (st[s].fence == MIRROR(e) || BROKEN(NO_DOUBT_CAS)) -> st[s].doubt = 0
  :: else
  fi
}

inline trust(s, e) {
  if :: REACHED(e, TRUSTED(s) - 1) -> clearDoubt(s, e); advance(e, TRUSTED(s)) :: else fi
}

/* ---- Attach: a readmit that finds the old store serving alone has nothing to reconcile ---- */

#define SERVES_ALONE \
  (st[OLD].alone && (VALID(OLD) || BROKEN(ATTACH_INVALID)) && (st[OLD].fence % 2 == 1 || BROKEN(ATTACH_RAISED)))

inline attach(e) {
  if
  :: SERVES_ALONE && st[OLD].fence < AUTHORITY(e) && AT(NEW, MIRROR(e)) && SAME_LAYOUT(NEW, e) && !st[NEW].doubt ->
     open(OLD, e, 0)
  :: else
  fi
}

/* ---- Detach, and the readmit of a detached store ---- */

inline goAlone(e) {
  if
  :: st[OLD].fence < AUTHORITY(e) && (NAMED(OLD, e) || BROKEN(DETACH_ANY_RUN)) ->
     recordRun(OLD, e); st[OLD].doubt = 0; open(OLD, e, 1)
  :: else
  fi
}

/* ---- Contract ---- */

inline retireOld(e) {
  if :: !BROKEN(NO_CONTRACT_CLOSE) -> close(OLD, e) :: else fi;
  advance(e, RAISED)
}

inline leaveOld(e) {
  if
  :: REACHED(e, RAISED) && (VALID(NEW) || BROKEN(CONTRACT_INVALID)) &&
     st[NEW].fence % 2 == 1 && st[NEW].fence < AUTHORITY(e) -> open(NEW, e, 1)
  :: else
  fi
}

/* All executors of intent e: a step that one of them has reached may run again at any later time. */
proctype Executors(byte me) {
  do
  :: d_step { IS(me, HANDOFF) -> closeSource(me) }
  :: d_step { IS(me, HANDOFF) && intent[me].step == RAISED -> seeSourceDrained(me) }

  :: d_step { IS(me, READMIT) && st[OLD].fence < MIRROR(me) -> raise(OLD, me) }
  :: d_step { IS(me, READMIT) && st[NEW].fence < MIRROR(me) -> raise(NEW, me) }
  :: d_step { IS(me, READMIT) && !intent[me].step -> seeRaised(me) }
  :: d_step { IS(me, READMIT) && intent[me].step == DRAINED(OLD) - 1 -> seeDrained(OLD, me) }
  :: d_step { IS(me, READMIT) && intent[me].step == DRAINED(NEW) - 1 -> seeDrained(NEW, me) }
  :: d_step { IS(me, READMIT) && intent[me].step == SHIPPED(OLD) - 1 -> seeNothingToShip(OLD, me) }
  :: d_step { IS(me, READMIT) && intent[me].step == SHIPPED(NEW) - 1 -> seeNothingToShip(NEW, me) }
  :: d_step { IS(me, READMIT) && REACHED(me, TRUSTED(OLD) - 1) -> trust(OLD, me) }
  :: d_step { IS(me, READMIT) && REACHED(me, TRUSTED(NEW) - 1) -> trust(NEW, me) }

  :: d_step { IS(me, READMIT) && SERVES_ALONE -> clearDoubt(NEW, me) }
  :: d_step { IS(me, READMIT) && SERVES_ALONE -> attach(me) }

  :: d_step { REACHED(me, READY) -> openTarget(me) }
  :: d_step { REACHED(me, READY) && DECLINE && CAN_DECLINE(me) -> decline(me) }
  :: d_step { intent[me].step == READY && st[NEW].declined == me -> seeDecline(me) }
  :: d_step { REACHED(me, SAW_DECLINE) -> reopenOld(me) }

  :: d_step { IS(me, GO_ALONE) -> close(NEW, me) }
  :: d_step { IS(me, GO_ALONE) -> goAlone(me) }

  :: d_step { IS(me, RETIRE) -> retireOld(me) }
  :: d_step { IS(me, RETIRE) -> leaveOld(me) }
  od
}
