/* A link's preload, and the copy that passes it after the attach. One key, a chunk and a catch-up that may pause anywhere, and a
 * courier. README.md states the rules. move.pml has the fences, and shows that a record which has a version in the new store
 * is kept up to date there.
 */

mtype:mutant = { NONE, NO_LATE_GUARD, NO_RANGE_CAS, CATCHES_UP_ALONE, ONLY_HIGHER, NO_BASIS, NO_REPLACING, REPLACES_LANDED,
                 TAIL_IS_COPIED, VERSIONS_AT_ONCE };
#ifndef MUTANT
#define MUTANT NONE
#endif
#define BROKEN(rule) (MUTANT == rule)

#define WRITES 3
#define ABSENT 0

/* A record is named by the write that made it. Version 0 is no version row. */
byte oldRec = 1, oldVersion, newest = 1;
byte basis = 1;             /* changes with whatever changes a record and not its version */
bit  attached, entry;
bit  restored, bypassed, collected;

byte newRec, newVersion;
bit  held;                  /* the new store has a version row */
byte loadedVersion, loadedUnder;
bit  loaded, copied;

/* Always false: they put a name in the message of a failed assertion. */
bit stores_differ, lost_write_returns;

inline land(what, at) {
  if :: !held || at > newVersion -> newRec = what; newVersion = at; held = 1 :: else fi
}

inline write(deletes) {
  newest++; oldVersion = newest; oldRec = (deletes -> ABSENT : newest); entry = attached
}

/* Before the attach the old store is on its own: it may go back to a backup, or be changed past our triggers. */
proctype OldStore() {
  do
  :: d_step { newest <= WRITES -> write(0) }
  :: d_step { newest <= WRITES && oldRec != ABSENT -> write(1) }
  :: d_step { !attached && !bypassed && !restored -> bypassed = 1; oldRec = 9; basis++ }
  :: d_step { !attached && !bypassed && !restored -> bypassed = 1; oldRec = ABSENT; basis++ }
     /* An agent that read the basis before the restore may not see it change, so this leaves it. */
  :: d_step { !attached && !restored && !bypassed && newest > 1 -> restored = 1; oldRec = 1; oldVersion = 0 }
  :: d_step { !attached && oldRec == ABSENT && !collected && loaded && loadedVersion -> collected = 1; oldVersion = 0 }
  :: d_step {
       !attached -> attached = 1;
       /* A readmit sends the old store whatever the new one has at a higher version. */
       assert(lost_write_returns || !(restored && held && newVersion > oldVersion))
     }
  od
}

proctype Courier() {
  byte rec, version;
  do
  :: d_step { entry -> rec = oldRec; version = oldVersion };
     d_step { land(rec, version); entry = oldVersion > version; rec = 0; version = 0 }
  od
}

proctype Preload() {
  byte rec, version, under;
  d_step { !attached -> rec = oldRec; version = oldVersion; under = basis };
  d_step {
    if
    :: (!copied || BROKEN(NO_RANGE_CAS)) && (!held || BROKEN(NO_LATE_GUARD)) && (rec == ABSENT || newRec == ABSENT) ->
       if :: rec != ABSENT -> newRec = rec :: else fi;
       loaded = 1; loadedVersion = version; loadedUnder = under;
       if :: BROKEN(VERSIONS_AT_ONCE) && version -> held = 1; newVersion = version :: else fi
    :: else
    fi
  }
}

#define OUTDATED(v) (!held && (BROKEN(ONLY_HIGHER) -> (v) > loadedVersion : (v) != loadedVersion))

proctype CatchUp() {
  byte listed, under, rec, version;
  d_step { (attached || BROKEN(CATCHES_UP_ALONE)) && loaded -> under = basis };
  listed = oldVersion;
  if
  :: OUTDATED(listed) -> d_step { rec = oldRec; version = oldVersion }; d_step { land(rec, version) }
  :: else
  fi;
  d_step {
    if
    :: !copied && (loadedUnder == under || BROKEN(NO_BASIS)) && !OUTDATED(listed) ->
       copied = 1;
       if :: !held && loadedVersion -> held = 1; newVersion = loadedVersion :: else fi
    :: else
    fi
  }
}

/* The guarded copy, which may meet a preloaded row. */
proctype Copy() {
  byte rec, version;
  d_step { attached -> rec = oldRec; version = oldVersion };
  d_step {
    if
    :: !copied ->
       copied = 1;
       if :: loaded && (!held || BROKEN(REPLACES_LANDED)) && !BROKEN(NO_REPLACING) -> newRec = ABSENT :: else fi;
       if
       :: !held -> newRec = (rec == ABSENT -> newRec : rec); held = version > 0; newVersion = version
       :: else
       fi
    :: else
    fi
  }
}

init {
  atomic {
    if
    :: run Preload()
    :: /* The key lies past the last one that the preload found. */
       oldRec = ABSENT; copied = BROKEN(TAIL_IS_COPIED)
    fi;
    run OldStore(); run Courier(); run CatchUp(); run Copy()
  }
  do :: assert(stores_differ || !(attached && copied && !entry) || newRec == oldRec) od
}
