# Folding a record's writes
At full size, the shard of the hottest record failed 700 of its 1,519 writes a second, from `start` until after cutover. No other shard failed for long.
A record's writes ran one after another, at about 0.7 ms each when mirrored, so no record could take much over 1,000 a second. [The trial](peak-trial.md) showed the remedy:
decide a group in memory, and store each record once. It had no test, and gave up after cutover, beside a standby or an index, and after contract. That is most of a migration's life.

## Roofline
A hot record needs one commit for each group, and for each write a parse of its body, its condition and its reply. After cutover each state must also become rows and be read back.
These are a session's CPU time for each further PUT of a record of 12 periods, from groups of 41 and of 1, on a busy machine. Compare only within a column.

| µs for each further write, after cutover | One run | Another |
|---|---|---|
| No check at all, which is also about the cost before cutover | 38 | |
| A hand-written query that only makes the rows and reads them back: the floor | 72 | 58 |
| The check as first built | 133 | 109 |
| With no statement for a record that is one row, and one scan for all rules | | 91 |

So one session could take some 11,000 writes a second to such a record. It was about 1,000. The cost grows with the record: one of 45 periods reached its limit at about 3,300 with the first check.

## What we built
`serve` decides a group's writes in order. When a write replaces a state that is yet to be stored, it asks whether that state may go unstored. If not, the record's later writes wait for
another round of the same transaction. So there is no all-or-nothing switch, and no second way to refuse: **the check only ever says yes, and the server alone refuses.**

| Question | Options | Choice |
|---|---|---|
| Does the state fit, after cutover? | Store and mirror each one, as the trial did: 0.7 ms a write, so 1,400 a second. Store them all in a scratch table with the same rules: its key lacks the state's number, and it has no foreign keys. Make the rows in memory. | In memory. The plan's `rows` queries give the rows as `WITH` queries that have the tables' names, and the plan's `record` query reads those. The result must be the same bytes. |
| What of other rules? | Evaluate each `CHECK`: a plan for each write, and an imitation. Fold nothing on such a table, as the trial did: most real tables have a unique column. | A state passes if it leaves the rule's columns as they are stored. The stored row has met the rule already. |
| Plain indexes | They refuse only a value over 2,704 bytes. | A state whose indexed values have 2,000 is stored. |
| Deletes | Always store them: one write in twenty is one, so a group of 24 would need a second round. | They fold, unless the table has a rule, such as another table's key that refers to it. |
| Who knows the rules? | The agent's model would miss a new index until its next look. | The catalog, read when the session plans, as for [shared commits](who-decides-on-a-shared-commit.md). It is asked again once the writes hold their locks. |
| Subscribers | The trial stopped at any publication in the database. | Only at one that has these tables, or a slot whose plugin ignores publications. A physical standby cannot tell. |
| A search index's feed | It posts each change of a version, and reads the document later. | It gets one post for the group. |

The same check serves the layout after contract, whose record is no longer one row. There a record's rows may hold more than it shows. Writes keep that and a delete drops it, so such a record is not folded.

The agent still limits a group to four writes of one record where the store cannot fold. It learns that from how many rounds a call took.

## Figures
`bin/bench hot`, **one run** on 32 quiet cores, with the first check. Its seed chose a record of 45 periods, where the mean is 12 and the trial's had 8. No request failed, and no promise broke.
The trial found that 0.6 does not carry this load at all, at a p99 of 5,988 ms.

| 3,000 writes a second on one record, and 1.5 ms added to each commit | Median, ms | p99 |
|---|---|---|
| Adopted | 8.6 | 14.6 |
| From `start` to verified, in 9.1 s | 11.5 | 60 |
| Mirrored | 9.8 | 16.1 |
| After cutover | 35 | **91**, against a target of 25 |
| After contract | 29 | 79 |

After cutover the one session was about nine tenths busy, so groups grew long. The cheaper check takes a sixth off that, and has not been timed in this benchmark.
What stands in the way is that one record's states are checked one after another, while its row is locked. Checking them all in one statement would come nearer to the floor.

## An old snapshot
With folding, a run at full size failed only 665 writes through `start` and the handoffs. Then a snapshot stayed open for 60 s, as a backup's would, and the five hottest shards collapsed.
Each call leaves a dead version of the record's rows, which cannot be pruned, and each look-up walks them all. We had folded the stores, but **each request still looked the record up for itself.**
Now each statement groups its requests by key first. So does a group of reads.

| A call with 64 writes and 64 reads of one record: ms of CPU | Each looks it up | Once for all |
|---|---|---|
| No snapshot | 8.4 | 9.3 |
| After 3,000 calls under a snapshot | 63 | 15 |
| After 7,400 | 174 | 20 |

A slower call makes fewer dead rows, and takes a larger group, up to 128 requests. So the cost still grows for as long as the snapshot is open, but ever more slowly. A snapshot of hours beside
such a record has not been tried. That run also waited on multixacts' locks; one session alone made none here, so we have not found their source.

## A key that refers to the hot record
Two more runs at full size still failed 29,839 and 20,670 writes beside a snapshot, all on the two hottest records, from 12 s after it began. One machine did not show it: 70 s of snapshot cost a median of 39 ms, and no failure.
By the latencies, a dead row cost some thirty times as much on the separate machines, which slower processors cannot explain. The difference was the extraction. `leave_requests` has a foreign key to `employees`, and so:

- **Every write looked the record up again.** A table with any rule had its stored rows compared with each state. The test that counts look-ups had no such table.
- **No delete was folded.** One write in twenty is one, so a call of 128 stored a dozen states, each with all of its periods. We think that this made the multixacts too: a key's check locks the row in a subtransaction, and the next round changes it. With one round we counted none.
- **A group had 128 requests at most.** Once a call took 85 ms, 1,500 writes a second no longer fitted, though a larger group would have cost little more.

Now the stored rows are read once for a record. A rule of a table's own cannot refuse a removal, and a key that refers to it cannot refuse an insert, so the two are told apart. A removal is folded if no row refers to what it removes,
by the key's own operator. A table that we may not read whole counts as referring. The record is first locked as a delete would lock it.
We had argued that lock away: a row that is added meanwhile could count as added after us. An independent tester showed that this is wrong. Its writer can commit, read the old record, and then find it made anew while the row stood. That happened in 3 tries of 119.
A group takes up to 1,024 writes of a record, while their replies stay within what a call is allowed.

`bin/bench hot --hot 1200 --rate 1500 --records 20000 --referred --backup 60`, one run of each, side by side on a busy machine, with a record of 45 periods. The three changes were not timed apart.

| | Failed writes | In the snapshot's last seconds: median; p99, ms | PostgreSQL's cores then |
|---|---|---|---|
| Before | 57,307 | Most failed | |
| After | 0 | 97; 237 | 1.9 |

The cost still grows, as the root of the time: a slower call leaves fewer dead rows. Over half of a session's time is then in walking them, about a dozen times for a call. It also stays up for some seconds after the snapshot, until a vacuum.

## What is not folded
A dataset in a move, a partitioned table, a key with several spellings, a table with a trigger of the user's, an adopted record with further tables, and a table with a generated column.
Nor is a write that changes a column under a `CHECK`. Each of those still costs a round, and such a record takes about 1,000 writes a second. Evaluating checks is the next step, and then further tables.

We listed one doubt as a known issue: a `record` query that reads a table through a function would read the stored rows, and not those in memory. We wrote a guard against it, and then its test could not start.
`plan` already refuses such a query, by a function, an operator, a view, a computed statement or `query_to_xml`. The guard went, and the test now holds `plan` to that.

## Wrong guesses
- We meant to port the trial's function, with its fallback to the old one for the whole group. One delete or one odd value would then have cost the group all of its gain.
- An index on an expression has a 0 among its columns, which we first read as "the whole row". That stopped all folding beside `lower(email)`.
- We forgot privileges. A delete and a put would have folded into an update, for a role that may not delete.
- `&&` on two `smallint[]` is ambiguous once the extension intarray is there. Every group then failed and was halved, with right answers and no gain.
