# A read showed a write that a restore then took away
Status: open. Found by `bin/torture --seed 12773 --duration 3m`, on a very busy machine. The cause is read from the run's timeline, and was not reproduced.

## How it showed
Ten violations of P3 on five wallets, in a group that had not been cut over. Each names a read through the port that showed more than later calls and the last reading did.
No acknowledged write was missing.

## Likely cause
The five reads were sent 0.6 to 0.75 s before the new store was taken down, and were answered 0.01 to 0.23 s after it. So they had waited for writes to settle, and were let go,
since before cutover reads are answered while the new store is down. Those writes had one copy, and had not been acknowledged. Eight seconds later the old store was given an earlier disk.

## Options
| Option | Cost |
|---|---|
| Let the checker excuse it. The promises assume that both stores do not lose the same write. | A client may have acted on what it read. |
| Fail a read that may have seen an unsettled write while the new store is down | The port cannot tell which rows a read saw, so one write in flight would stop all reads of its link for the whole outage. |

Neither is built, and the checker is unchanged, so a run with this order of faults still fails.
