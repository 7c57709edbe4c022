/* A sequence that changes hands: no number that a client was shown is given again, and a setval that was acknowledged holds.
   move_ceilings.sql and move_handed.sql have the steps. The agent may be late, and may leave out any step of a handoff. */

#ifndef INTENTS
#define INTENTS 2
#endif
#ifndef RESTORES
#define RESTORES 1    /* of one store, from any earlier moment */
#endif
#ifndef DRAWS
#define DRAWS 3
#endif
#ifndef SETS
#define SETS 1
#endif
#ifndef OFFERS
#define OFFERS 1
#endif

#define NONE 0
#define SHOWS_AT_ONCE 1
#define GRANT_OUTLASTS_ROUND 2
#define HIGHEST_WINS 3
#define TRUSTS_ITS_DISK 4
#define TAKES_UP_LATE 5
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define OLD 0
#define NEW 1
#define MARGIN 1
#define RESTING 100
#define TERM 16       /* more rounds than any epoch has */
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* `at` is the last value given. `noted` and `ceiling` are what it has been told; `granted`, `low` and `high` what it has told. */
typedef Store {
  byte epoch; bool open; bool alone; bool draws; byte at; byte round;
  byte noted; byte ceiling; byte granted; byte low; byte high
}
Store store[2], saved;
byte savedOf, intent, target, draws, sets, offers, restores;
/* The highest number shown since the last setval, and the highest that could be drawn by now with small gaps. */
byte shown, reach;
bool detached, repeated_value, undone_setval;

inline copy(to, from) {
  to.epoch = from.epoch; to.open = from.open; to.alone = from.alone; to.draws = from.draws; to.at = from.at; to.round = from.round;
  to.noted = from.noted; to.ceiling = from.ceiling; to.granted = from.granted; to.low = from.low; to.high = from.high
}

#define note(s, r, value) \
  s.ceiling = (BROKEN(HIGHEST_WINS) || r == s.noted -> MAX(s.ceiling, value) : (r > s.noted -> value : s.ceiling)); \
  s.noted = MAX(s.noted, r)

#define S store[side]
#define OTHER store[1 - side]
#define SERVES (S.open && (S.alone || !OTHER.alone && OTHER.epoch == S.epoch))
#define IS_COVERED (S.at >= S.low && S.at <= S.high && (S.granted == S.round || BROKEN(GRANT_OUTLASTS_ROUND)))

inline giveUp() {
  if
  :: S.draws && !S.open && S.noted <= S.round ->
     S.round++; S.noted = S.round; S.ceiling = S.at; S.draws = false;
     passed = S.round; place = S.at; S.at = RESTING
  :: else
  fi
}

inline takeUp(s) {
  if
  :: passed > 0 && (!s.open && passed > MAX(s.round, s.noted) || BROKEN(TAKES_UP_LATE)) ->
     s.noted = passed; s.ceiling = place; s.at = place; s.draws = true; s.round = passed + 1
  :: else
  fi;
  passed = 0; place = 0
}

inline beginDrawing(s) {
  s.at = (s.draws && s.noted <= s.round -> s.at : s.ceiling); s.draws = true; s.low = s.at;
  s.round = MAX(MAX(s.round, s.noted), intent * TERM) + 1; s.epoch = intent; s.open = true
}

inline reconcile(s, other, restored) {
  note(s, other.noted, other.ceiling);
  if :: other.draws -> note(s, other.round, other.at) :: else fi;
  if
  :: restored && BROKEN(TRUSTS_ITS_DISK)
  :: !(restored && BROKEN(TRUSTS_ITS_DISK)) ->
     s.draws = s.draws && s.noted <= s.round;
     s.at = (s.draws && restored -> MAX(s.at, s.ceiling) : s.at)
  fi
}

active proctype handoff() {
  byte side, passed, place;
end:
  do
  :: d_step { !detached && store[1 - target].epoch == intent && !store[1 - target].open -> side = 1 - target; giveUp() }
     d_step { takeUp(OTHER); side = 0 }
  od
}

active proctype teller() {
  byte side, offered, from;
end:
  do
  :: atomic {
       if :: offers < OFFERS && store[OLD].open && !store[OLD].alone -> side = OLD :: offers < OFFERS && store[NEW].open -> side = NEW fi;
       offers++;
       S.round++; offered = S.round; from = S.at
     }
     d_step { note(OTHER, offered, from + MARGIN) }
     d_step {
       if :: S.granted < offered -> S.granted = offered; S.low = from; S.high = from + MARGIN :: else fi;
       side = 0; offered = 0; from = 0
     }
  od
}

/* A commit through the port. One that the grant does not cover tells the other store first. */
inline draw() {
  SERVES && draws < DRAWS -> draws++; S.at++; reach++;
  repeated_value = S.at <= shown; assert(!repeated_value); shown = S.at;
  undone_setval = S.at > reach; assert(!undone_setval);
  if :: S.alone || IS_COVERED || BROKEN(SHOWS_AT_ONCE) :: else -> note(OTHER, S.round, S.at) fi
}

/* Back to the start, from far enough for a small gap not to hide it. */
inline setBack() {
  SERVES && !S.alone && sets < SETS -> sets++; S.at = 0; shown = 0; reach = MARGIN * (RESTORES + INTENTS);
  S.round++; note(OTHER, S.round, S.at)
}

active proctype world() {
  byte side;
  d_step {
    store[OLD].open = true; store[OLD].draws = true; store[OLD].round = 1; store[OLD].at = 20; shown = 20; reach = 30;
    store[NEW].at = RESTING; store[NEW].noted = 1; store[NEW].ceiling = 20; savedOf = NEW; copy(saved, store[NEW])
  }
end:
  do
  :: side = 1 - side
  :: d_step { draw() }
  :: d_step { setBack() }
  :: d_step { !detached && intent < INTENTS && store[target].open -> intent++; target = 1 - target }
  :: d_step { !detached && side != target && S.epoch < intent -> S.epoch = intent; S.open = false }
  :: d_step { !detached && side == target && !S.open && OTHER.epoch == intent && !OTHER.open -> beginDrawing(S) }
  :: d_step { !detached && intent < INTENTS -> intent++; detached = true; store[OLD].alone = true; beginDrawing(store[OLD]) }
  :: d_step { restores < RESTORES -> copy(saved, S); savedOf = side }
  :: d_step { !detached && restores < RESTORES && intent < INTENTS && side == savedOf ->   /* with its readmit */
       restores++; intent++; copy(S, saved);
       S.epoch = intent; OTHER.epoch = intent; S.open = false; OTHER.open = false;
       reconcile(store[NEW], store[OLD], side == NEW); reconcile(store[OLD], store[NEW], side == OLD);
       /* The store that stays closed has handed over by the time the other opens. */
       if
       :: store[1 - target].draws ->
          store[1 - target].round = MAX(store[1 - target].round, store[1 - target].noted) + 1;
          note(store[1 - target], store[1 - target].round, store[1 - target].at); store[1 - target].draws = false;
          if
          :: store[1 - target].round > MAX(store[target].round, store[target].noted) ->
             note(store[target], store[1 - target].round, store[1 - target].at); store[target].draws = false
          :: else
          fi
       :: else
       fi
     }
  od
}
