# All the outside checks, and fresh torture seeds, after the fixes of 0.6

**Problem.** Each fix had been run against its own check. Nobody had run the 250 or so checks that passed before, so a fix could have broken one unseen.

**Method.** All 351 checks ran once on 33a86b16, six at a time, beside other fleets at a load average of 100 to 300. Torture ran beside them at 100 requests a second. We wrote
the fixes, so this is not the independent check.

## The checks

345 passed.

| Failed | Then |
|---|---|
| `history-rewritten-table-looks-empty`, `swap-identity-sequence-made-anew` | Open bugs, since fixed. |
| `scale-partitions-slow-requests` | [A fix had broken it](bugs/each-write-searched-every-partition.md). We took it for the load at first, but it compares processor times. |
| `port-keeps-every-commit`, `scale-distant-store-slows-writes` | They time things. Each passed once on 8cf48a1b, at a load of 140. |
| `scale-reshard-links-cost` | 64 links may cost twice what 16 do. They cost 3.9 times as much, and 2.3 on 8cf48a1b. On 6dc507c2 it was 3.7, also on a busy machine, so no fix is shown to be the cause. |

## Torture

| Seeds | Faults for | Result |
|---|---|---|
| 3, 5 | 30 s | Passed. |
| 7303, 7306, 7310 to 7313 | 2 min | Passed. |
| 7302 | 2 min | [An index took a rewritten table for empty](bugs/streamed-documents-missed-a-rewrite.md). |
| 7305 | 2 min | It reported a default as undone by contract. The probe wanted it spelled as `text`, and the column had become a `varchar`. |

`bin/test` now runs seed 15 beside seed 1. A group and a swapped name used to exclude each other, so two more runs would have been needed. Now a seed that asks for both swaps
the employees' table and moves the wallets as a group.

## The throttle's tests

`ThrottleTest` holds every window again where the copy causes stalls, the last partial one too, and has `SharedPaceTest`'s overload of 64 shards. Both passed with no change to the throttle.
