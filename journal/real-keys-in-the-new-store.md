# The new store has the real foreign keys while it serves

## Problem
Records reach a mirror in any order, so the new store is filled without the keys between records. Triggers stood in for them from cutover until contract.
We had mended those triggers three times, and testers then found [seven more differences](bugs/stand-ins-were-not-the-keys.md), three of which lost rows.

## Options
Only the last was built. The others were weighed by reading.

| Option | Against it |
|---|---|
| Mend the triggers again | Only the server can leave a cascade's triggers to the outer statement, under the writer's role. |
| Keys from the start, with landings that pass them by | `session_replication_role`, and disabling a key's triggers, need a superuser. |
| Keys for the whole authority, and triggers in a canary | A merge cuts over link by link, so its first link would run on the triggers, and its last would have to lock out the application's writers. Both mechanisms would stay. |
| Keys whenever any slice is open | In a canary, a record that lands before its parent is a misfit until it is tried again. |

A real key does hold in a canary, because each store has every acknowledged record. Only an action that writes the other store's record cannot work, so `plan` rules that canary out.

## How it is kept
- `open` adds the keys in its own transaction, so an agent of 0.5 cannot open a store without them. Ours adds them beforehand, which keeps autovacuum's lock out of the closed time.
- Dropping a key waits for readers, and a dump of the new store must not delay a rollback. So the keys are dropped after the old store has opened, with 50 ms of patience.
  If they stay they do no harm: a landing whose cascade would reach another record is rejected, and a rejection tries the drop again. That also serves a readmit, which mostly keeps them.
- The order is asked of the old store, and is not in the design, so a move that 0.5 began gets it too, and no format changes.
- A key within a record is older than any late one. Making it again would leave it `NOT VALID`, so its triggers are renamed instead, and only where the order differs and some key has an action.
- Before release 18 a partitioned table takes no `NOT VALID` key, and keys on its partitions cannot move a row between them. So they are validated, and then joined.
  A store that gets its keys at an upgrade or in a readmit serves with the partitions' keys until that is done.

- Until the keys are joined and in order, a write that sets off one of their actions gets `40001`. It used to succeed where the old store's order refuses it, or get `23514`.
  A trigger of its own would have been exact, but any new trigger of ours changes the mark by which we notice that ours were off. An action runs as a nested statement, though, and the trigger that marks statements already fires there.
  `LateKeysTest.aDeleteIsRefusedWhileAReaderKeepsTheKeysOutOfOrder` and the test after it show both cases. A check that comes too early can still give `23503` before any action begins.

## What is left
In a canary, records that refer to each other in a circle and land in separate parcels, as a very large transaction's may, can stay misfits until a rollback. Their content is kept meanwhile.
A move that 0.5 planned is not refused a canary for its keys.
