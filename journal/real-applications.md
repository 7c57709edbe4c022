# Real applications and transactions, with no fault

Django's admin site and Gitea, both from conda-forge, each went through a whole database's move under their own traffic: start, cutover, rollback, cutover and contract.
In the runs with a kill, the new server was killed after the last cutover, and the move was detached. Models wrote the loads and the checkers.
The runs shared four cores with builds and other tests, so the times are no benchmark.

## Applications, on 33a86b16
Every key was right in each run.

| Run | Requests | Failed | Slowest |
|---|---|---|---|
| Django, five in a row | 5,186, 3,878, 3,836, 3,742 and 4,671 | 0 | 457 to 911 ms |
| Gitea | 2,090 | 0 | 1,016 ms |
| Django, with a kill | 3,231 | 3 | 2,037 ms |
| Gitea, with a kill | 1,216 | 0 | 3,786 ms |

The twelve checks of earlier refusals passed too.

## Transactions at each isolation level
Two minutes of seed 1.

| Migration | On 33a86b16 | On c49a2b75 |
|---|---|---|
| A whole database moves | Failed: `start` gave 4 of 8,053 requests `40001` | Passed |
| A list of tables moves | Failed alike, 2 of 9,115 | Passed |
| An indexed dataset moves | Passed | Not run |
| An index is rebuilt with `acknowledge: queued` | Passed | Not run |

[The failures had one cause](bugs/start-failed-earlier-snapshots.md). The checker allows any "could not serialize", so it does not see [the needless ones](bugs/serializable-writers-failed-each-other.md).
