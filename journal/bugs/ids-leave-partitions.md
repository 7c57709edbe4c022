# After a move's cutover, new ids had no partition
Status: fixed, by a refusal. Checks: `operator-move-ids-leave-partitions` `operator-ids-leave-subpartitions`

## Who found it
An independent tester (a model), of the operator's tools.

## How it showed
A table was partitioned by ranges of its serial id. Every gate passed, and after cutover each insert failed with 23514, since the new store's ids began at 1,000,000,020.

## Cause
A sequence's block was fitted to the columns' types alone.

## Fix
`BlockFit` tries the block's first and thousandth value on the partitions, checks and domains of each column that takes or refers to the sequence's
values. It does so in both layouts, since the old one is given each new row too. A rule that reads other columns too gets them from about 1,000 rows, some of each partition, and from one that is all null,
and counts if it takes a row with the present id and not with the new one. `plan` refuses, and names the rule and two ways on.

## Test
`BlockFitTest`, which failed without the fix for a range, a list, a domain, and checks of one column and of two.

## Cost
A new refusal. Running moves are not checked. Neither is a rule that `amend` brings.

## What failed on the way
Ranges were at first tried level by level, so one parent's open range excused another's closed one. A second tester found that.

Fitting the block below the last bound unasked was rejected. The old sequence is capped where the block starts, so a table whose job keeps a few partitions
ahead would soon have failed its inserts, before any cutover. A `MAXVALUE` asks for exactly that.
