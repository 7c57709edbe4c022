/* What the stores, the controllers and the agents hold, and what only the checks know. */

#define OLD 0
#define NEW 1
#define OTHER(s) (1 - (s))
#define BIT(n) (1 << (n))
#define HAS(set, part) (((set) & (part)) == (part))

/* ---- Stores ---- */

/* A fence is one number that only rises: (e, mirror) < (e, authority) < (e+1, mirror). */
#define MIRROR(e)    (2 * (e))
#define AUTHORITY(e) (2 * (e) + 1)
#define EPOCH(s)     (st[s].fence / 2)
#define VALID(s)     (st[s].valid || BROKEN(NO_VALIDITY))
#define AT(s, f)     (VALID(s) && st[s].fence == (f))
#define SERVING(s)   (VALID(s) && st[s].fence % 2 == 1)

/* A record is named by the write that made it: 0 is no row, and 1 predates the move. */
#define TOMBSTONE 2
#define VERSION(e, counter) (16 * (e) + (counter))
#define EPOCH_OF(version)   ((version) / 16)
#define NEXT_VERSION(s, e)  (EPOCH_OF(st[s].version) == (e) -> st[s].version + 1 : VERSION(e, 1))
#define UNWRITTEN 1   /* the version of a record with no version row */

typedef Store {
  bit  valid;     /* the run recorded with the fence is the running one */
  bit  alone;     /* the fence names no mirror */
  bit  reconciling;
  bit  copied;    /* the copy's progress, which commits with its rows */
  byte fence;
  byte stamp;     /* the epoch at which it was last opened or readmitted */
  byte admitted;  /* the epoch at which the recorded run was first recorded */
  byte readmit;   /* the epoch of its last readmit */
  byte declined;  /* new store: the epoch at which it never opens */
  byte rec;
  byte version;
  byte outbox;    /* old store: the highest version not yet settled. New store: the write in its slot. Or 0. */
  byte landed     /* old store: the sealed write that has its yes, while that is in the slot */
}
Store st[2];
bit  holding;     /* the transaction in the slot is still open */
byte boot[2];     /* names a server's run: a restore cannot take it back */
byte layout = 1;  /* the first epoch at which the new store was the mirror */

inline assign(a, b) {
  a.valid = b.valid; a.alone = b.alone; a.reconciling = b.reconciling;
  a.fence = b.fence; a.stamp = b.stamp; a.admitted = b.admitted; a.readmit = b.readmit; a.declined = b.declined;
  assignData(a, b)
}

inline assignData(c, d) {
  c.copied = d.copied; c.rec = d.rec; c.version = d.version; c.outbox = d.outbox; c.landed = d.landed
}
SCRATCH Store blank;

/* ---- The controllers ---- */

mtype:kind = { HANDOFF, READMIT, GO_ALONE, RETIRE, SUSPEND };

typedef Intent {
  mtype:kind kind;
  bit  to;        /* the authority that it asks for */
  bit  last;      /* it was committed with contract or after it */
  byte runs[2];   /* the runs that it admits */
  bit  catches;   /* a suspension that names a run of the new store too */
  byte step;      /* how far the furthest executor has come */
  byte attaching; /* the same, for those that found the old store alone */
  bit  sawEnded   /* one found that the new store had already ended this readmit */
}
#define CLOSED      1
#define NEW_BEGUN   1
#define OLD_BEGUN   2
#define DRAINED     3
#define SHIPPED(s)  (4 + (s))
#define ENDED(s)    (7 - (s))
#define READY       7
#define SAW_DECLINE 8

/* The steps of a suspension. The pass that sends the new store what it lacks follows RESUMED. */
#define FENCED      1
#define CAUGHT      2
#define RESUMED     3
#define SENT        4
#define NEW_WHOLE   5

Intent intent[INTENTS + 2];
inline advance(which_intent, next) {
  if :: intent[which_intent].step == (next) - 1 -> intent[which_intent].step = next :: else fi
}

byte epoch = 1;
bit  authority = FIRST;   /* as last committed, or as reported since */
bit  reported = 1, detached, contracting;
bit  detachReported;
byte detachedAt;    /* the epoch of the last detach, or 0 */
byte reattachedAt;  /* the epoch at which a detach first ended, or 0 */
bit  served = SUSPENDS && FIRST == NEW;   /* there has been a cutover since the last detach */
byte lastSuspension;
byte awaySince;   /* the first of the latest unbroken series of suspensions that name no run of the new store */
byte caughtUp;    /* the last suspension that the old store has ended */
byte named[2];    /* the last runs that the controller has seen */
byte trusted;     /* the old store's run in the last reported intent */

/* ---- Agents ---- */

mtype:job = { DRAIN, COPY, SHIP, SEALED };
mtype:leg = { TAKEN, LANDED };

/* A record on its way to the other store. */
typedef Parcel {
  mtype:job job;
  mtype:leg leg;
  bit  from;
  byte rec;
  byte version;
  byte stamp;
  byte taken;     /* the epoch of the fence that its take saw, where someone waits for that; or a catch-up's step */
  bit  awaited;   /* an executor waits for it */
  bit  own;       /* a write packed it in its own transaction */
  byte answers    /* the requests that its landing answers: writes by name, and SLOW_READ */
}
/* The last is Finish's. */
Parcel parcel[COURIERS + 1];

/* ---- For the checks alone ---- */

byte newest = 1;
byte written[WRITES + 2];   /* each write's version */
byte history[WRITES + 2];   /* the writes that a record descends from, itself included */
byte writtenOnOld, acked, seen;
byte stale;                 /* writes made after a later epoch was opened */
byte refused;               /* sealed writes whose landing has failed */
byte opened;                /* the epochs at which some store was opened */
byte openedOld;             /* those of them that followed a decline */
bit  behind[2];             /* it lost data, and no readmit has been reported since */
bit  left[2];               /* the other store has gone on alone */

bit  apart;                 /* a suspension has been fenced, and the new store has not caught up since */

/* Always false: they put a name in the message of a failed assertion. */
bit lost_write, went_back, stale_write, overwrote_newer, refused_seen;
bit no_authority, stuck_entry, stores_differ;
