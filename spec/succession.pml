/*
 * An index passes from a move's old store to its new one. Two old shards, each with one record, go to one new shard.
 *
 * The move is cut over, so a write lands in the old store and then commits in the new one. A link may go alone at any
 * time, as after a readmit. Any agent may hold stale orders, so a search may go by either store at any time.
 *
 * Checked: a search shows every write that was acknowledged before it began.
 */

/* -DMUTANT=name breaks one rule. */
mtype = {
  NONE,
  NO_DRAIN,     /* the new shard inherits without a drain of the old outboxes */
  DRAIN_FIRST,  /* they are drained before the new shard posts its writes */
  ASK_FIRST,    /* the old shards are asked whether they still feed the index before the drain, and not after */
  NO_RETIRING,  /* a link goes alone while its old shard still feeds the index */
  TRUST_UNKNOWN /* a new shard answers before it has inherited or been compared */
};

#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)
#define WRITES 1
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define OLD_FEEDS (!retired[0] && !retired[1])

byte inOld[2], inNew[2], acked[2], indexed[2];
bool oldPosted[2], newPosted[2], writing[2], retired[2], alone[2];
bool attached, known;

/* Always false: it puts a name in the message of a failed assertion. */
bool search_missed;

/* A retired shard sends nothing, and its drain may seem to succeed. */
inline drainOld(i) {
  atomic { if :: oldPosted[i] && !retired[i] -> indexed[i] = MAX(indexed[i], inOld[i]); oldPosted[i] = false :: else fi }
}

inline drainNew(i) {
  atomic { if :: newPosted[i] -> indexed[i] = MAX(indexed[i], inNew[i]); newPosted[i] = false :: else fi }
}

proctype Writer(byte i) {
end:
  do
  :: atomic {
       inNew[i] < WRITES -> writing[i] = true;
       if :: !alone[i] -> inOld[i] = inNew[i] + 1; oldPosted[i] = true :: else fi
     }
     atomic { inNew[i]++; newPosted[i] = newPosted[i] || attached; acked[i] = inNew[i]; writing[i] = false }
  od
}

proctype Contract(byte i) {
  retired[i] = !BROKEN(NO_RETIRING);
  atomic { !writing[i] -> alone[i] = true }
}

/* Creating the trigger waits for the writers that are past it. */
active proctype Attach() {
  atomic { !writing[0] && !writing[1] -> attached = true }
}

active proctype Inherit() {
  bool fed;
  attached || BROKEN(DRAIN_FIRST);
  fed = OLD_FEEDS;
  if :: BROKEN(NO_DRAIN) :: else -> drainOld(0); drainOld(1) fi;
  if :: BROKEN(ASK_FIRST) :: else -> fed = OLD_FEEDS fi;
  atomic { attached -> known = known || fed }
}

active proctype Compare() {
  attached;
  indexed[0] = MAX(indexed[0], inNew[0]);
  indexed[1] = MAX(indexed[1], inNew[1]);
  known = true
}

/* The shards are asked beside the drain, so in any order with it. A drain of a retired shard's entries fails. */
active proctype Search() {
  byte due[2];
  bool counts;
  d_step { due[0] = acked[0]; due[1] = acked[1] }
  if
  :: counts = OLD_FEEDS;
     atomic { counts = counts && !(retired[0] && oldPosted[0]); drainOld(0) }
     atomic { counts = counts && !(retired[1] && oldPosted[1]); drainOld(1) }
  :: counts = known || (attached && BROKEN(TRUST_UNKNOWN)); drainNew(0); drainNew(1)
  fi;
  assert(search_missed || !counts || (indexed[0] >= due[0] && indexed[1] >= due[1]))
}

init {
  atomic { run Writer(0); run Writer(1); run Contract(0); run Contract(1) }
}
