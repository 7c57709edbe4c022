# One list of what changes hands

## The problem
A store can come to serve in five ways: a handoff, a readmit, a detach, a restore after the move's end, and `free_this_copy()`. Each had its own list of what to take along, and testers found a gap in four of them:

| | Handoff | Readmit | Detach | Restore after the end | Freed copy |
|---|---|---|---|---|---|
| The rest of a deposit | yes | yes | none there | **no** | **no** |
| Sequences | yes | yes | yes | **no** | yes |
| Types' numbers | yes | yes, but for a second pass | **no** | **no** | not shown by a port |
| Advisory locks | yes | **no** | yes | no holder | no holder |
| Values of added columns | wait for `amend` | wait for `amend` | wait for `amend` | **dropped** | **dropped** |

## What was chosen
The list has two halves, since only three of the ways have another store to ask.

- **`Belongings`, in the agent,** is what one store passes to the other: numbers while it still serves, locks once it is closed, and sequences once it is drained.
- **`move_ending.sql`** is what a store takes from its own disk when no other is left: the deposit, values that were due, and its sequences' noted places. It then keeps the added values. The agent sends that text, and `free_this_copy()` contains it.

What a way cannot fetch must be on the disk already. That was true of the sequences' ceilings, and is now true of the types' numbers.

## Other options
| Option | Why not |
|---|---|
| One stored function that all five call | A restored disk has the functions of its day. Every backup from 0.7 would keep the bugs. |
| Land the deposit inside each opening | A million rows do not fit the closed time, or one statement's limit. A handoff's drain and a readmit land it beforehand, in parts. |
| Fetch the numbers in the detach alone | It may not wait for the new store. It does try, for two seconds. |
| Pass the locks after the last drain, with the sequences | A detach cuts the drain short, and would then open with none kept. |
