# Each routed write searched every partition for triggers
Status: fixed. Row: none. Check: `scale-partitions-slow-requests`

## Who found it
A run of all the outside checks. This one passes on 6dc507c2, so [a fix](clients-shared-a-transaction-under-triggers.md) had broken it.

## How it showed
With 500 partitions, a routed write cost the server 33 times what it did with 5, and 19 times in a second run. On 6dc507c2 it was 1.6.

## Cause
Before writes share a commit, and again after them, we look for code of the user's in every table that they can reach. The answer is kept with the plan only for plain tables.
The slower each call became, the more writes gathered for the next.

## Fix
The search stops after 32 tables, and such writes each get a commit of their own. The ratio was then 1.5.

## Test
`SharedCommitTest.manyPartitionsAreNotSearchedForSuchCodeAtEachWrite`, which we did not run without the fix. The outside check failed without it.

## Cost
Routed writes of a dataset that reaches over 32 tables and partitions share no commit. We did not measure their highest rate.
