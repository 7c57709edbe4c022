/* What spans two links of one server: a unique value, and a transaction that writes both. README.md states the rules.
 * move.pml and commit.pml have one link's steps in full, so here a landing or a link's readmit is one step.
 *
 * With SPLIT=0 two old shards are cut over to one new server, and contract. With SPLIT=1 one old shard is split in two, before cutover.
 */

mtype:mutant = {
  NONE,
  ALONE_SKIPS_SLOTS,  /* a link that serves alone commits beside another's lost commit */
  ALONE_SPANS_LINKS,  /* a transaction may write such a link and a mirrored one */
  OPENS_EARLY,        /* at contract a restored server opens a link before the other is reconciled */
  SUSPENDS_ONE,       /* only the link whose new shard is down is suspended */
  SUSPENDS_IN_TURN,   /* both are, but each in a transaction of its own */
  NO_RULE_RIDERS      /* a parcel takes along only what its own transactions wrote */
};
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)
#ifndef SPLIT
#define SPLIT 0
#endif

/* A store is the set of writes that it holds. */
#define FIRST   1   /* of link 0: takes the unique value */
#define SECOND  2   /* of link 1: in a merge it takes that value too, and in a split it gives it up */
#define DEBIT   4   /* a transfer's half in link 0 */
#define CREDIT  8   /* and in link 1 */
#define OF(link) ((link) == 0 -> FIRST | DEBIT : SECOND | CREDIT)
#define WHOLE(store) ((((store) & DEBIT) != 0) == (((store) & CREDIT) != 0))

byte server;     /* the one that both links share */
byte peer[2];    /* each link's other store */
byte begun;
bit  alone[2], restored;

/* Always false: they put a name in the message of a failed assertion. */
bit record_dropped, torn_apart, stays_closed;

#if !SPLIT
byte held;       /* sealed, with its locks */
byte slot;       /* what the old store has taken of a commit that has yet to end */
bit  closed[2], doubt[2];

#define SERVES(link) (!closed[link])
#define ALL_ALONE (alone[0] && alone[1])
#define LOST (slot && !held)
#define VALUE_IS_FREE (((server | held) & (FIRST | SECOND)) == 0)

inline takeBack(writes) {
  assert(record_dropped || ((server | (writes)) & (FIRST | SECOND)) != (FIRST | SECOND));
  server = server | (writes)
}

init {
  bit k;
end:
  do
  :: k = 1 - k
  /* A write of link 0 is sealed and lands. Its holder commits, or dies. */
  :: d_step { SERVES(0) && !alone[0] && !(begun & FIRST) && !slot && VALUE_IS_FREE ->
              begun = begun | FIRST; held = FIRST; slot = FIRST; peer[0] = peer[0] | FIRST }
  :: d_step { SERVES(0) && SERVES(1) && !alone[0] && alone[1] && BROKEN(ALONE_SPANS_LINKS) && !(begun & DEBIT) && !slot ->
              begun = begun | DEBIT; held = DEBIT | CREDIT; slot = DEBIT; peer[0] = peer[0] | DEBIT }
  :: d_step { held -> server = server | held; held = 0; slot = 0 }
  :: d_step { held -> held = 0 }
  :: d_step { LOST && SERVES(0) -> takeBack(slot); slot = 0; assert(torn_apart || WHOLE(server)) }
  /* Link 1's writer waits for the value, and looks at the slots until the server's last link is alone. */
  :: d_step { SERVES(1) && !(begun & SECOND) && VALUE_IS_FREE && (!LOST || (alone[1] && BROKEN(ALONE_SKIPS_SLOTS))) ->
              begun = begun | SECOND; server = server | SECOND; peer[1] = peer[1] | (alone[1] -> 0 : SECOND) }
  :: d_step { ALL_ALONE && SERVES(0) && SERVES(1) && !(begun & DEBIT) -> begun = begun | DEBIT; server = server | DEBIT | CREDIT }
  /* Contract holds the writers, and drains its link. A fault can come between two links' steps. */
  :: d_step { SERVES(k) && !held && !(slot & OF(k)) -> alone[k] = 1 }
  /* The server goes back to a disk that has none of these writes. */
  :: d_step { !restored -> restored = 1; server = 0; held = 0; slot = 0;
              alone[0] = 0; alone[1] = 0; closed[0] = 1; closed[1] = 1; doubt[0] = 1; doubt[1] = 1 }
  :: d_step { doubt[k] -> takeBack(peer[k]); doubt[k] = 0 }
  :: d_step { closed[k] && !doubt[k] && (!doubt[1 - k] || BROKEN(OPENS_EARLY)) -> closed[k] = 0; alone[k] = 1 }
  od
}
#else
byte outbox;
byte riders;     /* what either new shard keeps for the other link */
bit  down, ordered;

#define POSTED(writes) ((writes) & ((alone[0] -> 0 : OF(0)) | (alone[1] -> 0 : OF(1))))

inline commit(writes) { begun = begun | (writes); server = server | (writes); outbox = outbox | POSTED(writes) }
inline serveAlone(link) { alone[link] = 1; outbox = outbox & ~OF(link) }

init {
  bit k;
  byte tied;
end:
  do
  :: k = 1 - k
  :: d_step { !restored && !(begun & SECOND) -> commit(SECOND) }
  :: d_step { !restored && !(begun & FIRST) && (server & SECOND) -> commit(FIRST) }
  :: d_step { !restored && !(begun & DEBIT) -> commit(DEBIT | CREDIT) }
  :: d_step { !restored && (outbox & OF(k)) && !(down && k == 1) ->
              tied = (BROKEN(NO_RULE_RIDERS) -> (outbox & OF(k) & (DEBIT | CREDIT) -> DEBIT | CREDIT : 0) : 15);
              peer[k] = peer[k] | (outbox & OF(k)); riders = riders | (outbox & ~OF(k) & tied); outbox = outbox & ~OF(k); tied = 0 }
  :: down = 1
  :: d_step { !restored && down && !ordered -> ordered = 1; serveAlone(1);
              if :: BROKEN(SUSPENDS_ONE) || BROKEN(SUSPENDS_IN_TURN) :: else -> serveAlone(0) fi }
  :: d_step { !restored && ordered && BROKEN(SUSPENDS_IN_TURN) -> serveAlone(0) }
  /* The old shard goes back to before these writes, and gets what the new ones have. */
  :: d_step { !restored -> restored = 1; server = peer[0] | peer[1] | riders;
              assert(torn_apart || WHOLE(server));
              assert(stays_closed || !(server & FIRST) || (server & SECOND)) }
  od
}
#endif
