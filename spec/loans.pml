/* A whole database's sequence across handoffs: no value is given out twice. move_loans.sql has the steps.
   Agents may be late, and any step may be left out. */

#ifndef INTENTS
#define INTENTS 3
#endif
#ifndef RESTORES
#define RESTORES 1    /* of one store at a time, from any earlier moment */
#endif
#ifndef DRAWS
#define DRAWS 3
#endif

#define NONE 0
#define LENDER_STAYS 1
#define KEEPS_RESTORED_LOAN 2
#define TAKES_BACK_LATE 3
#define TAKES_BACK_AFTER_DRAWING 4
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define STRETCH 1
#define BLOCK 12

/* `at` is the last value given, `loan` the epoch of the cutover that lent the values after `low`, up to `high`. */
typedef Store { byte epoch; bool open; byte at; byte loan; byte low; byte high; byte returned; byte peer; byte block }
Store old, new, saved;
bool savedOld, given[2 * BLOCK], repeated_value, toNew;
byte intent, draws, restores;

inline copy(to, from) {
  to.epoch = from.epoch; to.open = from.open; to.at = from.at; to.loan = from.loan; to.low = from.low;
  to.high = from.high; to.returned = from.returned; to.peer = from.peer; to.block = from.block
}

/* Only a value that the other store hears of is promised across a restore. */
inline draw(store, other) {
  draws++; store.at++;
  repeated_value = given[store.at]; assert(!repeated_value); given[store.at] = true;
  other.peer = (store.at > other.peer -> store.at : other.peer)
}

#define BORROWING (new.loan > 0 && new.returned == 0)

active proctype agent() {
  byte e, loan, low, high;
end:
  do
  :: d_step { toNew && old.epoch <= intent -> e = intent; old.epoch = e; old.open = false }
     d_step {   /* lend */
       if
       :: old.epoch == e && old.loan < e ->
          old.loan = e; old.low = old.at; old.high = old.at + STRETCH;
          old.at = (BROKEN(LENDER_STAYS) -> old.at : old.high)
       :: else
       fi;
       loan = old.loan; low = old.low; high = old.high
     }
     d_step {   /* borrow */
       if
       :: loan == e && new.epoch < e && !new.open && new.loan < e ->
          new.block = (BORROWING -> new.block : new.at);
          new.loan = e; new.returned = 0; new.at = low; new.high = high;
          new.peer = (high > new.peer -> high : new.peer)
       :: else
       fi;
       e = 0; loan = 0; low = 0; high = 0
     }
  :: d_step { !toNew && intent > 0 && new.epoch <= intent -> e = intent; new.epoch = e; new.open = false }
     d_step {   /* give back */
       if
       :: new.epoch == e && BORROWING && new.loan < e ->
          new.returned = e; new.low = new.at; new.at = new.block;
          new.peer = (new.peer == new.high -> new.low : new.peer)
       :: else
       fi;
       loan = (new.returned == e -> new.loan : 0); low = new.low
     }
     d_step {   /* take back */
       if
       :: loan > 0 && loan == old.loan && (old.epoch < e && !old.open || BROKEN(TAKES_BACK_LATE)) &&
          (old.at == old.high || BROKEN(TAKES_BACK_AFTER_DRAWING)) -> old.at = low; old.loan = 0
       :: else
       fi;
       e = 0; loan = 0; low = 0
     }
  od
}

active proctype world() {
  d_step { old.open = true; new.at = BLOCK; old.peer = BLOCK; copy(saved, new) }
end:
  do
  :: d_step { intent < INTENTS -> intent++; toNew = !toNew }
  :: d_step { toNew && old.epoch == intent && !old.open -> new.epoch = intent; new.open = true }
  /* A rollback's last step, or a detach. */
  :: d_step { !toNew -> old.epoch = intent; old.open = true }
  /* No fence stops nextval. */
  :: d_step { draws < DRAWS -> draw(old, new) }
  :: d_step { draws < DRAWS && !(BORROWING && new.at == new.high) -> draw(new, old) }
  :: d_step { restores < RESTORES -> copy(saved, old); savedOld = true }
  :: d_step { restores < RESTORES -> copy(saved, new); savedOld = false }
  :: d_step { restores < RESTORES && intent < INTENTS ->   /* with its readmit */
       restores++; intent++;
       if
       :: savedOld -> copy(old, saved); old.at = (new.peer > old.at -> new.peer : old.at)
       :: else -> copy(new, saved);
          if
          :: BORROWING && BROKEN(KEEPS_RESTORED_LOAN)
          :: else -> new.at = old.peer; new.loan = 0
          fi
       fi;
       new.peer = (old.at > new.peer -> old.at : new.peer);
       old.epoch = intent; new.epoch = intent; old.open = false; new.open = false
     }
  od
}
