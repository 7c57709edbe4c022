/* Carrying writes to one layout of an index: the outbox, and the documents that a lone write hands to its agent. README.md states the rules.
 *
 * A write to record 0 may, through a trigger, write record 1 too, and may do so as it commits. Versions are 0..WRITES.
 * search.pml takes all of this as two steps: a writer's settle, and a drain.
 *
 * Checked: an acknowledged write is in the index, with all that its transaction wrote
 *          a drain ends only once the index has all that had committed when it began
 *          each committed version is in the index, or it or a later one is in the outbox
 *
 * Each NO_* or BAD_* switch breaks one rule; see ./rows.
 */

#ifndef WRITES
#define WRITES 2
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define BIT(v) (1 << (v))
#define UP_TO(v) (BIT((v) + 1) - 1)

byte committed[2], indexed[2];
byte outbox[2];               /* each record's entries, as a set of versions */

/* The agent. Bit v of a set of waiters is the writer of version v, and bit 0 a drain or a refused write. */
byte waiting, answered;
byte handed;                  /* the waiters that have brought their document */
byte sent;                    /* record 0's versions that have landed, and are yet to be cleared */

/* Always false: they put a name in the message of a failed assertion. */
bit acked_unindexed, drain_missed, entry_lost;

active [WRITES] proctype Writer() {
  byte v, other; bit noticed;
  atomic {
    committed[0]++; v = committed[0]; outbox[0] = outbox[0] | BIT(v);
    if
    :: skip
    :: committed[1]++; other = committed[1]; outbox[1] = outbox[1] | BIT(other);
       if
#ifdef NO_POSTED_MORE
       :: skip
#endif
       :: noticed = 1
       fi
    fi
  }
  atomic {
    waiting = waiting | BIT(v);
    if :: !noticed -> handed = handed | BIT(v) :: skip fi
  }
  d_step { answered & BIT(v) -> assert(acked_unindexed || (indexed[0] >= v && indexed[1] >= other)) }
}

active proctype Drainer() {
  byte was[2];
  d_step { was[0] = committed[0]; was[1] = committed[1]; waiting = waiting | 1 }
  d_step { answered & 1 -> assert(drain_missed || (indexed[0] >= was[0] && indexed[1] >= was[1])) }
}

#ifdef BAD_HANDED_ANSWERS_ALL
#define ONLY_HANDED (load != 0)
#else
#define ONLY_HANDED (load != 0 && (members & ~load) == 0)
#endif
#ifdef BAD_HELD_BY_KEY
#define PASSED_OVER (held != 0 -> 255 : 0)
#else
#define PASSED_OVER held
#endif
#ifdef NO_SEND_HELD
#define LOAD_SENT (ONLY_HANDED -> load : 0)
#else
#define LOAD_SENT load
#endif
#ifdef BAD_CLEAR_BY_KEY
#define CLEARED(v) 255
#else
#define CLEARED(v) UP_TO(v)
#endif
#define LATEST(set) ((set) & 8 -> 3 : ((set) & 4 -> 2 : ((set) & 2 -> 1 : 0)))
#define KEPT(r) assert(entry_lost || indexed[r] >= committed[r] || outbox[r] != 0)

inline forget() { members = 0; load = 0; held = 0; taken[0] = 0; taken[1] = 0 }

active proctype Courier() {
  byte members, load, held, taken[2];
  do
  :: d_step { members = waiting & ~answered }
     d_step { load = handed; handed = 0; held = sent | load; sent = 0 }
     if
     :: ONLY_HANDED
     :: else -> d_step {
          taken[0] = (outbox[0] & ~PASSED_OVER -> committed[0] : 0);
          taken[1] = (outbox[1] -> committed[1] : 0)
        }
     fi;
     if
     :: d_step { indexed[0] = MAX(indexed[0], MAX(taken[0], LATEST(LOAD_SENT))); indexed[1] = MAX(indexed[1], taken[1]) }
        d_step { answered = answered | members | LOAD_SENT; sent = held | (taken[0] -> BIT(taken[0]) : 0) }
        if
        :: d_step {
             outbox[0] = outbox[0] & ~CLEARED(LATEST(sent)); outbox[1] = outbox[1] & ~UP_TO(taken[1]); sent = 0;
             KEPT(0); KEPT(1); forget()
           }
        :: d_step { forget() }
        fi
     :: d_step {                 /* the call failed */
#ifdef BAD_KEEP_UNSENT
          sent = held;
#endif
          forget()
        }
     fi
  od
}

/* The courier of another agent, which knows nothing of what this one holds. */
active proctype Tender() {
  byte v;
  do
  :: d_step { outbox[0] -> v = committed[0] }
     indexed[0] = MAX(indexed[0], v);
     d_step { outbox[0] = outbox[0] & ~UP_TO(v); v = 0 }
  od
}
