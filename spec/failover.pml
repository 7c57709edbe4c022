/* Searches of one index shard whose primary fails over: three copies, one document, and nodes whose routing is of any age. */

#ifndef WRITES
#define WRITES 1
#endif
#ifndef FAILOVERS
#define FAILOVERS 2
#endif
#define NODES 3

mtype:mutant = { NONE, ANY_COPY, NO_BARRIER, NO_RUN_ALIAS, NO_ALIAS_REFRESH, NO_DRAIN, NO_LOOK_AFTER };
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

/* Copy T is the primary of term T. Earlier ones are cut off, and go on answering; later ones are its replicas. */
byte term;

/* `logged` is in the translog, and outlasts a rollback. `term` is the last that the copy has heard from a primary. */
typedef Copy { byte logged; byte indexed; byte shown; byte term };
Copy copy[NODES];

byte committed, confirmed, trusted, lastShown;
bool p2_missed, not_monotonic;

#define IS_READY (copy[term].term == term)
#define HAS_ALL(c) (c < term || (copy[c].term == term && copy[c].indexed == committed))

/* Some node routes by the primary of any term from this one on. */
inline routeFrom(earliest) {
  if
  :: earliest <= 0 -> routing = 0
  :: earliest <= 1 && term >= 1 -> routing = 1
  :: term >= 2 -> routing = 2
  fi
}

/* The run alias was made in the term that it is named after, so a node with older routing lacks it. */
#define THROUGH(alias) routeFrom((BROKEN(NO_RUN_ALIAS) -> 0 : alias))

/* A former primary may report success. The replicas need not be reached. */
inline refresh(alias) {
  atomic {
    THROUGH(alias);
    (routing < term || IS_READY) -> copy[routing].shown = copy[routing].indexed;
    routing = 0
  }
}

/* Only the primary passes the barrier. The same node is then asked for its routing. */
inline look(alias) {
  d_step { (BROKEN(NO_BARRIER) || IS_READY) -> seen = (BROKEN(NO_BARRIER) -> 0 : term) }
  atomic { routeFrom(seen); seen = routing; routing = 0 }
  if
  :: seen != alias ->
    alias = seen;
    if
    :: !BROKEN(NO_ALIAS_REFRESH) -> refresh(alias)
    :: else
    fi
  :: else
  fi
}

inline replicate(c) {
  if
  :: copy[c].term < term ->
    /* A new term takes the copy back to its global checkpoint, which may be of any age. */
    copy[c].term = term; copy[c].indexed = 0; copy[c].shown = 0
  :: else -> copy[c].logged = copy[term].indexed; copy[c].indexed = copy[term].indexed
  fi
}

active proctype Cluster() {
end:
  do
  :: d_step { committed < WRITES -> committed++ }
  :: d_step { IS_READY && confirmed < committed -> copy[term].logged = committed; copy[term].indexed = committed }
  :: d_step { IS_READY && term < 1 -> replicate(1) }
  :: d_step { IS_READY && term < 2 -> replicate(2) }
  :: d_step { HAS_ALL(0) && HAS_ALL(1) && HAS_ALL(2) -> confirmed = committed }
  :: d_step { term < FAILOVERS -> term++ }
  :: d_step { !IS_READY -> copy[term].term = term; copy[term].indexed = copy[term].logged }
  :: d_step { copy[term].shown = copy[term].indexed }
  od
}

active proctype Watch() {
  byte routing, seen, alias, found, due;
end:
  do
  :: look(alias);
    if
    :: atomic { seen != trusted -> found = seen; due = committed };
      atomic { (confirmed >= due || BROKEN(NO_DRAIN)) -> due = 0 };
      refresh(alias);
      look(alias);
      atomic { trusted = (seen == found -> found : trusted); found = 0 }
    :: else
    fi
  od
}

/* On another agent, so it has an alias of its own. One that must run again keeps the refresh that it has had. */
active proctype Searcher() {
  byte routing, seen, alias, before, due, result;
end:
  do
  :: due = confirmed;
    refresh(alias);
again:
    look(alias);
    atomic { seen == trusted -> before = seen };
    atomic {
      THROUGH(alias);
      if
      :: result = copy[routing].shown
      :: BROKEN(ANY_COPY) -> result = copy[NODES - 1].shown
      fi;
      routing = 0
    };
    if
    :: !BROKEN(NO_LOOK_AFTER) -> look(alias)
    :: else
    fi;
    atomic {
      if
      :: seen == before ->
        p2_missed = result < due;
        not_monotonic = result < lastShown;
        assert(!p2_missed);
        assert(!not_monotonic);
        lastShown = result; result = 0; before = 0
      :: else -> result = 0; before = 0; goto again
      fi
    }
  od
}
