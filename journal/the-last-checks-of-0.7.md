# The last checks of 0.7

A model that wrote none of the code ran these checks and read the changed tests. They ended on 8489ecc1. Two fixes came later, and only [four of these checks](#after-the-two-fixes) were repeated on them: [the loss below](bugs/a-block-failed-unseen.md), and [an amend that waited for a backup](bugs/shelving-waited-for-a-backup.md).
**The machine was never quiet.** A whole CI shared its 32 cores throughout, and these runs had 18 of them at first and 12 on the final commit. Each table gives the load average.

**One torture seed lost an acknowledged write.** Several other runs broke the promises of progress and of no failed request.

## On 8489ecc1

### Promises under faults

They began on the fresh seed 85264107, with 4 cores a run, at a load of 120 to 250. **One run failed.**

| Run | Seed | Writes | Reads | Faults | Broken promises |
|---|---|---|---|---|---|
| Split | 85264107 | 42,456 | 156,067 | 34 | 0 |
| Move that waits for its stores | 85264108 | 45,020 | 139,080 | 22 | 0 |
| Search | 85264109 | 25,227 | 91,061 | 4 | **1, of progress** |
| A move's restores, one at a time | 85264107 | | | 18 lost disks in 30 steps | 0 |

In the search run nothing answered searches 90 s after OpenSearch was restarted on an old disk. `status` said both that it could not connect and that the catch-up was held up. That points to load, and was not traced.
No run reached four of the promises that these checks cover: three on an index that is down, and the one on every controller being down.
Each of the three found all 29 faults that it planted in a copy of its record. The checker excused what the documents allow, which includes 176 acknowledged writes that a restore of their only database lost.

### Transactions through the SQL port

Faults were dealt for 4 minutes a run, on 3 cores, at a load of 65 to 210. **One of the six failed.**

| Kind | Seed | Commits | Rounds of faults | Result |
|---|---|---|---|---|
| A whole database | 50194357 | 6,205 | 17 | Passed |
| A whole database | 72641303 | 6,476 | 16 | Passed |
| A whole database | 51824763 | 6,524 | 14 | **Failed.** With no fault, 3 writes got `40001` during contract. |
| A listed group | 88174001 | 6,237 | 15 | Passed |
| An indexed dataset | 64782084 | 6,189 | 18 | Passed |
| A queued rebuild | 89967789 | 6,278 | 21 | Passed |

The old store logged three lock timeouts at that instant. By the code, contract holds the old tables while it renames them, and a landing waits only 500 ms. It is not fixed, and is now a known issue.

### Torture

Ten fresh seeds had 2 minutes of faults each, with cuts available. Two or three ran at once on the 12 cores, the last ones beside the checks of promises. **Four failed.**

| Seed | Operations | Faults | Load, first and last | Result |
|---|---|---|---|---|
| 78007299 | 126,725 | 28 | 145, 180 | Passed |
| 45607336 | 158,599 | 12 | 145, 116 | Passed |
| 76154186 | 194,525 | 17 | 180, 213 | Passed |
| 11180837 | 159,389 | 21 | 116, 162 | **Failed:** 1 violation of progress, in `amend` |
| 81757599 | 164,615 | 12 | 126, 136 | Passed |
| 90581620 | 191,547 | 6 | 213, 224 | **Failed:** 1 of progress, in `start` |
| 72126708 | 247,589 | 3 | 162, 190 | **Failed:** 3 of progress, in the first copy or its verification |
| 34104089 | 425,476 | 15 | 136, 184 | Passed |
| 73709330 | 224,671 | 2 | 224, 210 | **Failed: an acknowledged write was lost** (2 violations of P1 and 1 of P2), and 1 of progress in `start` |
| 15552534 | 172,770 | 11 | 185, 119 | Passed |

**Seed 73709330 lost a write.** A SERIALIZABLE block on the port paid two wallets during a move's copy, with no fault in force. It took 7 s, pgjdbc's `commit()` returned, and neither a later read nor the old store had it.
In its last second one backend logged a serialization failure and then "current transaction is aborted", and no client was told of either.
By the code, `Transactions.refuseUncleared` asks `UnsettledReadCheck.ofTables` inside the client's block once a read has waited too long for the new store, and ignores that question's failure.
The rows are then shown from a block that has failed, and `COMMIT` is answered with the tag `ROLLBACK` and no error, which pgjdbc takes for success. It was reproduced in 1 of 16 tries, by dooming a block while its read waited and pausing the new store for just over the second that a read waits. 22 tries with other pauses got `40001`. It was [fixed after these checks](bugs/a-block-failed-unseen.md).

**Seed 11180837 looks like the product's fault.** A cut-over merge of two shards was amended, just as one agent was cut off and the other paused. The old shards took the amendment, and the new one's step could not get its lock for about 160 s.
The dataset's writes got 503 for about 150 s, and then it ended unaided. The new shard logged ten lock timeouts a second meanwhile. Who held the locks was not traced.

In seeds 90581620 and 72126708 a `start` waited for the load's own transactions, or a pass stood at its rate limit. That points to load, as in [0.6](the-last-checks-of-0.6.md), and again no run on a quiet machine confirms it.

## After the two fixes

The author of those fixes ran four of the checks once more, on 27003fcd, side by side on 24 otherwise idle cores. All passed. A seed fixes the choices and not the timing, so the first says little about the loss.

| Check | Seed | Faults for |
|---|---|---|
| Torture: 145,542 operations and 38 faults | 73709330, which had lost the write | 2 minutes |
| Torture: 175,978 operations and 26 faults | 3848888 | 2 minutes |
| Transactions on a whole database | 3848888 | 3 minutes |
| Transactions on a listed group | 3848889 | 3 minutes |

## Checks of single bugs

All 362 of the independent testers' checks ran, on 3 cores each, at a load of 50 to 240: 332 on 0c633e78, 16 on 9ed7957a and only 14 on 8489ecc1. **356 passed, and six failed.**
One of the 356 first failed in its set-up, for want of PostgreSQL 18, and passed with it.

| Check | Commit | Failure | Reading |
|---|---|---|---|
| `api-canary-refuses-drawn-ids` | 0c633e78 | `start` is refused. | The check is wrong; see below. |
| `loss-held-disk-not-refilled` | 0c633e78 | A read gets 503. | The same |
| `scale-reshard-links-cost` | 0c633e78 | 64 links cost 4.7 times the CPU of 16, where 2 is allowed. | The product's. It was 3.9 [before](all-outside-checks-after-the-fixes.md). |
| `server-many-tables-never-adopted` | 0c633e78 | 600 tables were not adopted in 120 s. | A time limit, at a load of 150. The step was not being ended for idleness, which was the bug. |
| `search-retype-stops-searches` | 9ed7957a | A `start` in its set-up took over 150 s. | A time limit, at a load of 220 |
| `index-contract-behind-backlog-wedges` | 8489ecc1 | After 100 s the index had 5,040 of 6,000 updates, and searches got 503. | A time limit, at a load of 200. The count was rising, but `status` also said that no agent was reporting. |

The last three were run once more, on 8489ecc1, on 2 cores each and at a load that fell from 120 to 20. The two on searches passed. **`server-many-tables-never-adopted` failed again,** so load may not be its cause.
A third run, after the two later fixes, on 4 cores of a quiet machine, passed in 124 s with its set-up, so with little to spare. One server process was busy nearly throughout. It is no regression: in three alternating runs on quiet cores the check took 132 to 136 s on 0.6 and 131 to 138 s on f94d8c24, and passed each time.

## What is new in 0.7

These ran on 0c633e78, at a load of 65 to 240, with the clients and the judge of the checks of transactions or an exact model of each key. Torture cannot be given a table that is large enough to preload.

| Trial | Seeds | Result |
|---|---|---|
| A merge of 4 shards of 110,000 records, through the record API and the port, with 32 faults, most on the new server's agent | 4103 | Passed: 44,178 acknowledged writes, 44,056 reads and 14,592 direct looks, on to contract |
| A preload of 400,000 rows, and then the old store restored from a backup taken during it | 4101, twice | **Closed for over 100, 113 and 174 s.** Where it was awaited, the stores were then equal. |
| A preload of a million rows, with cuts and kills during it, and then the new store restored or the old one killed | 4106 | Three rounds ended with equal and right stores. **In the fourth,** after a restart of the old store at the attach, the copy stood at 99% and throttled 300 s later. That was not followed up. |
| 78 deploys under writes, in 39 rounds of faults, with 16 rollbacks | 4102, 4105, 4107, 4110 | In all 35 comparisons each deploy was in both stores or neither, as its client had been told. **Every run ended with a restored store that stayed closed,** so the clients' lists were never judged. |
| Transactions on a whole database; promises on a move | 4108; 4109 | Passed, with 21 rounds of faults and 10 faults |
| Django's admin through a whole database's move | | Passed: 3,230 requests, none failed |
| Gitea, likewise, twice | | All data was right. **2 of 1,524 requests got 500,** and then none of 1,918. The second run's log was kept, and has one `40001` of the kind above. |

The judge also counted 255 broken invariants in seed 4106. They were direct reads of the new store while it was being copied afresh, which that trial should have left out.

| Find | Cause | Now |
|---|---|---|
| The slow readmit | A disk from before the attach has no mark in common, so every record was asked about, one at a time. | Faster since ba267a3f: 66 s in one run on 9ed7957a, though at a load of only 55. The preload had taken 35 s. |
| A backup of a busy old store from before the cutover could repeat no deploy. | Entries in flight in its outbox counted as writes of its own. A backup at rest passed. | Fixed by 67c07d50. The reproduction passed on 9ed7957a. |
| Nor can a restored store repeat a deploy that added a column to a table with no key. | The whole row is such a table's key. | A known issue |
| Nor one that wrote or rewrote rows whose parents came after the backup. Seen twice. | The deploy's rows are replayed before the earlier writes. | A known issue |

## Which check covers which promise

| Promise | Checked under faults by |
|---|---|
| P1 saved, P2 own writes, P3 no going back | The checks of promises and of transactions, and torture |
| P4 fenced, P5 control | The checks of promises, and torture |
| A refused write is never applied, and one of unknown outcome at most once | All three |
| A transaction is whole in both stores; ids never repeat | The checks of transactions |
| Work resumes unaided | All three |
| `status` names a silent member; no secret is logged | The checks of promises, and torture for the first |
| No step fails a request | The checks of promises and of transactions, and the two applications |
| Preloads and deploys | Only the trials above |
| Upgrades, dumps, rights, limits, schema changes | Only checks of single bugs, mostly with no load |
| The throttle holds the p99; two weeks of window; a real loss of power | None of these |

## Tests that were changed

| Test | As strict as before? |
|---|---|
| `DeployFaultIT.itEndsInBothStoresOrInNeither` | Yes. 051dc6d4 had let a cut-off deploy stand, and 0c633e78 restores both assertions. It now also needs an answer while the victim is down. In those two cases it no longer has the victim return first, when the router may send the script again. |
| `AmendUnderTrafficIT` | Stricter: `amend` must still be waiting after the 8 s. |
| [The two outside checks that are refused](two-checks-that-are-refused.md) | Both are rightly called wrong: the design asks for a declaration before ids jump, and for a doubtful disk to stay closed. Their replacements were nowhere to be found, so they were written again from that page, and both passed on 0c633e78. The first passes by the canary's refusal, as the original may, so it makes only 40 of its inserts. |

## Not run

- Anything on a quiet machine.
- Six of the nine runs that the checks of promises have.
- 345 of the checks of single bugs, and every trial of what is new, on the final commit. The changes to deploys after 9ed7957a have had no outside check under faults.
- An old store restored while its preload was still under way.
