# A review of the last changes of 0.7

A model that wrote none of them read the changes from 0c633e78 to 8489ecc1, and tried some. The machine's load was 110 to 210.

## Tests that were changed
| Change | Verdict |
|---|---|
| `RenderedSqlIT` masks tables' numbers, which had differed by one in a whole run | As strict. It masks nothing else. |
| A test's stopped agent hears no orders | As strict, and closer to a process that has ended. |
| `DeployIT` declares a role before its deploy | Its assertions stand, and a new case has the refusal. |
| `DeployIT`'s new restore case checks only that the view exists | Thin. On a fleet the view's rows were right in both stores, and after a rollback. |
| `deploy.pml` compares the stores only while no entry is posted | A new mutant covers that. Read, and not run. |

Stopping a test's agent does not wait for its threads, so a write that a test wants in flight could still be delivered. In a loop, none of 258 was.

## The product
| What | Result |
|---|---|
| The record API's order of deferred triggers, with eight bodies | Seven gave plain SQL's order. One that runs `RESET ALL` fails the write, which is now a known issue. |
| 20 deploys as Django and Rails write them, by an ordinary owner | 19 passed. A materialized view with `now()` is refused, as is meant. |
| Clearing a restored outbox, and 0.6's functions on our wider tables | No fault, by reading. |
| `adopt`'s second scan, `recall_deletes`, the presumed load | No fault, by reading and by their tests. |
