# A sequence that came into use during a move gave out its numbers twice
Status: fixed. Row: L8. Checks: `move-amended-sequence`

## Who found it
An independent tester (a model) of moves.

## How it showed
During a move, a column got the default `nextval('bill_number')`. `amend` asked for the same change in the new store, and then accepted it. Three bills before cutover and three after it got
the numbers 1, 2, 3, 1, 2, 3.

## Cause
Only `start` gives the new store a block of each sequence's values. An amendment keeps the design's list of sequences, and compared only the two definitions.

## Fix
`amend` refuses, by name, a sequence that has come into use and is not in the design, whether by a default, an identity or a function. `schema_changed` then goes on blocking cutover and
contract, and rollback works as before.

## Test
`AmendedSequenceTest`.

## Cost
A new refusal. The way on is to wait for contract, or to start the move again. A running move that an earlier release amended in this way is not detected.

## What failed on the way
Giving the sequence a block was not tried. The fences, the parcels and the removal all address sequences by their place in the design, which is stored on every shard.
