# Sequences across stores
[One rule for sequences](one-rule-for-sequences.md) has since replaced the loans, and left blocks only where several stores draw.

## Problem
No value may be given out twice, across any number of handoffs. In one database both layouts share a sequence. Two stores cannot, and a
sequence belongs to a shard, while authority belongs to a slice.

## Options
The first two were rejected by argument and never built, so they have no numbers.

| Option | Outcome |
|---|---|
| Advance the receiving store's sequence past the giving store's at each handoff. This was the first design. | Unsafe. In a canary both stores take inserts after the handoff, from the same point. After a detach the new store cannot be asked how far it got, and it may have given out values that never reached the old store. |
| Interleave the two stores, with odd values in one and even values in the other. | Safe, but it changes the old store's increments, which an application that reserves ids in batches relies on. It also breaks ids that are interleaved to fit `modulo` placement: 3 old shards and 5 new ones cannot share the remainders of one step and each keep its own. |
| Give the new store a block above the old one's values, and cap the old sequences below it. | Chosen. Nothing happens at a handoff, so canaries, crashes and detaches cannot affect it. The cost is one visible jump in the ids. |

## The size of the gap
The old store must not run out during the window, and the values must fit the old columns, because every write goes back there. The
gap is `max(10^9, top)`, but at most a quarter of the room that is left. A fresh `integer` key jumps to about 537 million and keeps three
quarters of its range, and a `bigint` at 2 billion jumps to 4 billion, far below the 2^53 at which JavaScript loses digits.

`top` takes the columns' values as well as the sequence, because imports insert ids past it, and so does an earlier move that was rolled back.

## A wrong guess: which old shards jump at `rollback --all`
The old tables then hold ids from the block, so a sequence that could reach them must jump over them. The rule was "every shard that is
past `top - gap`". Since the gap is usually at least `top`, that is every shard. Quillmark's leave requests number from 1, 10^9 + 1 and
2 * 10^9 + 1 on their three shards, and working through that example showed that all three would jump to one place and then give out the
same ids. Now, where the highest shard's values all lie above the other shards' sequences, only that shard jumps.

That was wrong too, as [the independent check](independent-check.md#moves-between-stores) showed with 278 repeated ids: one low id in the
highest shard's table, from an import say, made every shard jump. The rule now looks only at where the sequences stand. Its cost is
that of shards that all count from 1, a slow one may not jump, and meets the block after `gap` more values. The jump also leaves room,
up to 10^9, because a shard hears of the new store's values only with the records that it receives itself.

## A removed move no longer jumps
The jump cost a quarter of what was left each time: one abandoned canary took a fresh `integer` key to 637,534,208.

| Option | Outcome |
|---|---|
| A small gap | The old store would reach its cap in a long move, and fail valid inserts. Not built. |
| Small blocks that agents renew | Plain SQL would then depend on the agents throughout every move. Not built. |
| The block at the top of the range, and a restart low down at contract | Ids would fall after a move that succeeds. Not built. |
| Do not jump, keep the cap, and step over the used ids when the sequence comes near | Chosen. After three abandoned moves the next id is still under 200, and the highest that any new store gave is under 600 million. |

The next move's block begins just past the last one's, so attempts share one gap. The price is a `MAXVALUE` that stays, and that an
agent must run at some time during the second half of the gap. `release` leaves nobody to watch, so it jumps.

A test of a detach found a second fault: the store that was attached next began at the same 536,870,912 as the lost one, whose draws no
record had reported. Now a cutover marks the block as used, and each loss of a new store adds room for unreported values.

## A whole database lends its next values
An application that cuts its numbers short repeats them after a jump, and [no reading of the catalog](bugs/move-cuts-formatted-numbers.md) can see that. Invoice 2 was followed by 536,870,912.

| Option | Outcome |
|---|---|
| A round gap, with the low digits set at each handoff | It mends `n % 1000000`, but not `lpad` or `left`. Not built. |
| Set the receiver's sequence to the giver's, and guess a margin at a detach | Every detach would rest on the guess, and no fence stops `nextval` in the old store. Not built. |
| The old store steps over half of its gap at cutover, and lends that stretch | Chosen. It is past the stretch before the new store draws, so a detach needs no word from anyone. |

A rollback gives back the rest, if the old store has drawn nothing meanwhile. The blocks stay as they were, and are what every failure falls back on. A new store that has restarted may be on a disk from
before it gave a loan back, so it turns to its block. So does one that has used half of a loan, which leaves an agent 50 million values in which to notice. A `MAXVALUE` would make that certain, but a write
to the catalog has all definitions compared again. Once a block has been used nothing is lent again, since after contract the low values would run into it.

Only a group does this. In a canary both stores draw, a reshard's shards take turns, and a table that stays would go on drawing above the stretch.
 The price is three more calls while both stores are closed, and a jump in the old store after a detach, where it used to go on from its own place.

A wrong guess: to keep `nextval` out we ran `ALTER SEQUENCE ... START` and rolled it back, trusting that `setval` is never undone. But that statement gives the sequence a new file, so both were undone.
`OWNER TO` its own owner takes the lock and writes nothing.

`SequenceLoansTest` has the handoffs and the failures. `spec/loans.pml` finds no repeated value in 985,504 states, and one for each of four broken rules.

## Checks
`MovePlanTest` draws from each of three new shards after a plan from two interleaved ones, drives the old sequences into their cap, and
plans over an id that was inserted past its sequence.

## A value that the application sets
`setval(seq, max(id))` takes the new store out of its block, and [ids repeated or jumped](bugs/set-sequences-were-undone.md). The rejected options were weighed on paper.

| Option | Outcome |
|---|---|
| A `MINVALUE` at the block's start | It refuses Django's `loaddata`, and any import. |
| Refuse `RESTART IDENTITY`, as [this patch](sequences-across-stores-refusal.patch) does | It refuses a test suite's clean-up. |
| Put the sequence back into its block | A daily ticket number jumps by a billion. It is kept for canaries and reshards, where several stores draw. |
| Let it stand, keep the old store ahead at each landing, and hand it over at a rollback | Chosen for one link. A value from inside the block moves the block up, in a table that a readmit copies both ways. |

Lists of tables now borrow too. Datasets do not, since `rollback --all` returns no loan, and each abandoned move would burn an eighth of an `integer`. The model has no `setval`, and no block that moves.
