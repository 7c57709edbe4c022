# Twelve links overloaded a server that carried the same writes from one
Status: fixed. Check: `stress-many-links-fail-writes`

## Who found it
[A run at full size](../the-month-end-at-full-size.md), and an independent tester (a model) on one machine.

## How it showed
Twelve shards moved to a server with one core, beside 500 writes a second. After cutover writes took up to 9.6 s, and 49 of 20,088 failed. The tester's busier machine failed 4,048.

## Cause
Each link had three lanes of its own, and opened the next one once a call had taken 3 ms. So a server that fell behind got 36 small calls at once, where 12 larger ones would have done. A call costs
about 3.5 ms whatever it holds, and each further one needs a session, which first compiles for about 100 ms. Each also leaves a slot that every later seal checks. Samples showed about 30 sessions in the queue for the journal's counter.

## Fix
A server's links share 12 groups, with at least one each. A batch, a write that must go singly and a full group still take a further lane, since waiting would not make those cheaper.

| One run each, with the server's statistics on | Median write, ms | Worst | Failed |
|---|---|---|---|
| Before | 244 | 8,075 | 1 |
| After | 106 | 3,324, at contract | 0 |

## Test
`LanesTest.pastItsShareOfAServerWritesGatherBehindASlowGroupAndABatchGoesBesideIt`. The check then passed, with no failure in 24,154 writes.

## Cost
With 12 links or more on a server, a write may wait for its link's running group. Not measured on a large server.

## What failed on the way
The first guess was the looks and the resolver's passes of so many links. `log_statement_stats` gave them about a fifth of the server's time after cutover, and the writes' own calls the rest, so they were left alone.
The counter's lock was left too: with 12 calls at once its queue is short. 64 links were not tried again.
