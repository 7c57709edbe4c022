# One rule for sequences
## Problem
Four known issues had one root: a store learnt of the other's sequences only from records, and once a second.
[Blocks and loans](sequences-across-stores.md) made that safe by leaving hundreds of millions of values between the stores. So every failure was a jump, a dataset always jumped,
a `setval` was undone, and what was drawn in the last second could repeat. `plan` tried to find out by 110 lines of regular expressions whether a jump would hurt, and could not.

## The rule
A commit is answered only once the other store has a ceiling above what it drew, and has heard of its `setval`. With that, a handoff can pass the exact place, and a failure can go on from the ceiling.

The rejected options were weighed on paper, unless a number is given.

| Question | Chosen | Rejected |
|---|---|---|
| When must a number be safe? | At its commit. PostgreSQL's manual says the same of its own ("Sequence Manipulation Functions"): after a crash an uncommitted `nextval` may be undone. | At each reply. In the new store the old one's vouch runs beside the statement, so a check after it is one more statement for every read in a block. |
| How does a read know that it drew? | One scan of `pg_sequence`, for those whose blocks the transaction has fetched. | `pg_locks` is exact, but takes every partition of the lock table. A transaction id is taken only for each 32nd value, perhaps by another session. Reading all sequences costs a lock for each. |
| How can a ceiling fall? | Each report has a round, kept in a sequence and read before and after the values. A later round replaces the note. | The highest wins: that undoes `setval`, and the model's `HIGHEST_WINS` shows it in 1,697 states. Compare-and-set on the note, as 0.6 had: a parcel that changes nothing slips between the read and the write. |
| How does the new store tell with no record? | A seal with transaction 0, which takes no slot and leaves no decision. The port lands it as any other, so 0.6's routers do too. | A new question from the port: a new message, and the same round trip. |
| How does the old store tell? | `unsettled` says yes, and the courier's `take` says that ceilings are owed. | A made-up outbox entry, which verification and readmits would have to know. |
| How far ahead? | Four times the last second's use, at least 32, and nothing for one that was never called. Nothing tells a cold copy from a clean restart, so each restart skips that much. | A fixed 1,000: every idle invoice number would skip as many at each restart. A fixed 32: at 5,000 ids a second, 150 offers a second in the courier's way. |
| What of the copy that does not serve? | It rests halfway to its limit, or three quarters in the new store. | At its `MAXVALUE`: a direct insert would fail with "reached maximum value" before our trigger could say why, and a dump of that store would be unusable. Where it was: a stray `nextval` would repeat a number at once. |
| A canary of a dataset? | Only if its sequences are declared before `start`, and so have blocks. | Blocks from the first canary on: the stores would have to agree on a change of mode while both serve. |

A first draft made the missing canary a warning. That put one on the plainest plan with a `serial`, so it is a note, and the gate names it.

A dump of the resting store went on from halfway too. But it takes no write until `free_this_copy()`, and holds the ceilings that the store had noted, so that function now sets its sequences to those (`StagingCopyTest`).
To have the resting copy itself follow the ceiling would need the old store to grant by drawing, and the new one to step over strays and fail a commit that had met one. That was not built.

## Round trips
None is added to a transaction that stays within its grant, or that writes. A handoff makes three calls as before, and no longer asks first whether each function exists.
An idle link makes up to four small calls a second, where it made three. Nothing was timed.

## What the model found
`spec/sequences.pml` holds in 3,693,494 states with a restore, and in 1,869,482 with four intents. Its first two runs failed, both where a handoff's step was left out:

- A store that had never given its sequence up kept its own place at a detach, although it had noted a later `setval`. A store now draws on only if it has noted no later round.
- The same store, asked late to give up, passed its stale place under a fresh round. It now passes nothing.

## Moves that 0.6 began
Their designs cap every sequence. A loan that is in use at the upgrade becomes a sequence that has changed hands, and so does one that 0.6 would lend, at its next cutover.
Reports carry those names, so a restored store learns them at its readmit. The cap is lifted when a value needs it. Their datasets keep their blocks, and are asked for no declaration.

A wrong guess: that the old store could tell a converted sequence by a value below the block. A new store that was detached before the upgrade still has its loan's row, and the stores then disagreed for a second.

## What it cost
`plan` refuses an undeclared sequence in every reshard and merge. The outside check `api-canary-refuses-drawn-ids` splits a table with a `bigserial` and no declaration, so its `start` is now refused.
`BlockFitTest.aServerThatDrawsForSeveralLinksRulesOutACanary` asks what it asked.

A table that stays can begin to use a sequence after the plan. It would then draw from the resting copy, so the old store asks again as it closes, and the cutover waits.
What only the application draws in the old store cannot be seen, and gets those far numbers.
