/* A readmit that meets a record whose versions cannot say which store is right. One key, and two agents that may pause anywhere.
 * README.md states the rules. move.pml has the fences, and shows that nothing else changes a record meanwhile.
 */

mtype:mutant = { NONE, NO_COMPARE, EARLIER_WINS, COMPARES_UNCOPIED, PREVAILS_TWICE, SERVES_ABANDONED, ABANDONED_ANY_DISK };
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define OLD 0
#define NEW 1
#define OTHER(s) (1 - (s))

/* A version is 16 * epoch + counter. The readmit's epoch is 2. */
#define READMIT 32
#define NEXT(s) ((version[s] < READMIT -> READMIT + version[s] % 16 : version[s]) + 1)

mtype:content = { ABSENT, STALE, RIGHT, ABANDONED, LATEST };
mtype:content rec[2];
byte version[2];
bit  reconciling[2] = 1;
bit  earlier;        /* the store whose marks are the earlier ones */
bit  copied = 1;     /* the copy has passed the key */
bit  entry;          /* the new store's outbox names it, from before a detach */
bit  oldHoldsDetach;
mtype:content wanted = RIGHT;

/* Always false: they put a name in the message of a failed assertion. */
bit wrong_record, stores_differ;

inline prevail(s) {
  if :: reconciling[s] && (version[s] < READMIT || BROKEN(PREVAILS_TWICE)) -> version[s] = NEXT(s) :: else fi
}

/* The sender is read, and the receiver written, in two steps. Only a higher version lands. */
inline send(s) {
  d_step { reconciling[s] -> sent = rec[s]; sentVersion = version[s] };
  d_step {
    if :: reconciling[OTHER(s)] && sentVersion > version[OTHER(s)] -> rec[OTHER(s)] = sent; version[OTHER(s)] = sentVersion :: else fi;
    sent = 0; sentVersion = 0
  }
}

#define WINNER (OTHER(earlier) ^ BROKEN(EARLIER_WINS))
#define DISPUTED (version[OLD] == version[NEW] && rec[OLD] != rec[NEW] && (copied || BROKEN(COMPARES_UNCOPIED)))

proctype Agent() {
  mtype:content sent; byte sentVersion;
  if
  :: entry && !BROKEN(SERVES_ABANDONED) ->
     oldHoldsDetach || BROKEN(ABANDONED_ANY_DISK);   /* or the link stays closed */
     d_step { prevail(OLD) };
     send(OLD);
     d_step { entry = entry && !reconciling[NEW] }
  :: else
  fi;
  if
  :: DISPUTED && !BROKEN(NO_COMPARE) -> d_step { prevail(WINNER) }
  :: else
  fi;
  send(OLD); send(NEW);
  reconciling[NEW] = 0; reconciling[OLD] = 0
}

/* Either store may be opened. It is read and then written, and its mirror takes the write if the version is higher. */
proctype Client() {
  bit s;
  d_step { !reconciling[OLD] && !reconciling[NEW] -> assert(wrong_record || (rec[OLD] == wanted && (rec[NEW] == wanted || !copied))) };
  if :: s = OLD :: copied -> s = NEW fi;
  d_step {
    rec[s] = LATEST; version[s] = NEXT(s);
    assert(stores_differ || version[s] > version[OTHER(s)])
  }
}

init {
  atomic {
    rec[OLD] = RIGHT; rec[NEW] = RIGHT;
    if :: version[OLD] = 0 :: version[OLD] = 17 fi;
    version[NEW] = version[OLD];
    if :: earlier = OLD :: earlier = NEW fi;
    if
    :: skip
    /* The earlier disk lacks an update, an insert or a delete that raised no version, and perhaps a later write. */
    :: if :: rec[earlier] = STALE :: rec[earlier] = ABSENT :: rec[OTHER(earlier)] = ABSENT; wanted = ABSENT fi;
       if :: version[OTHER(earlier)] = 18 :: skip fi
    :: version[OLD] == 0 -> copied = 0; rec[NEW] = ABSENT
    /* A detached store wrote over the last acknowledged record, which a disk from before the detach may lack. */
    :: entry = 1; rec[NEW] = ABANDONED; version[NEW] = 19;
       if :: earlier == NEW -> oldHoldsDetach = 1 :: earlier == OLD -> rec[OLD] = STALE fi
    fi;
    run Agent(); run Agent(); run Client()
  }
}
