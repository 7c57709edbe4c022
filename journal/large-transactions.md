# A group's large transactions

**The parts after cutover are not in the product.** See [what was kept](work-that-never-landed.md).

## The problem
After cutover a transaction of over 20,000 rows was refused, because its seal was one value on its way through a router and an agent. Before cutover it worked, but all SQL on the port waited until
its last row had landed: 13 to 21 s for 200,000 rows. A nightly batch is ordinary, so either stopped a real application.

## After cutover: parts
Until it commits, only the transaction's own session sees its rows. So they must pass the port.

| Option | Verdict |
|---|---|
| Hold one transaction open in the old store, and store each part as it comes | No. Every part would need the same agent and connection, and foreign keys an order. |
| Keep the parts' bytes, join them, and land them as today | No. It only moves the limit to 1 GB of one server process. |
| A message of its own for a part | Planned, and not needed. A part is a landing with a negated id, so it has a landing's shedding and retries. |
| **The old store keeps the parts, and the last one's landing stores them all** | Chosen |

The seal gives a part until the rest fits in one. No slot is taken until then, so marks and other commits go on. The last part is a seal like any other, with one decision, so `commit.pml` stands as it is.
A lost part only refuses the transaction. A router of release 0.6 would take a part for the whole, and the guard cursor then fails its `COMMIT`.

The old store first tries the parts in turn, [as images](row-images.md). If one declines, it works out each part's changes into a table, and applies them all in one statement, at whose end the foreign keys are checked.

A large transaction that is lost after its landing is not rolled forward. Parcels would come in an order that its foreign keys may refuse, and a readmit already holds such records back. The link answers nobody meanwhile in either case.

## Before cutover: passing a deposit
[A deposit](depositing-a-backlog.md) gives the transaction its second copy long before its rows are stored.

| Change | Another writer's longest wait beside 200,000 rows |
|---|---|
| Row images alone | 13.0 s on a busy machine, 20.3 s on 32 quiet cores |
| Answer everyone once the deposit has committed, and make it from the images | 7.4 s |
| Bound each part's scan by one table. A comparison of rows, `(k1, k2) <= ...`, stops an index scan only at its first column, so each part read to the table's end. | 1.7 s |

Each is one run. **Answering everyone was wrong.** The batch's own client was answered while a look at the new store's tables still lacked its rows. An outside check of transactions found 3 such looks in 11,243.
So now:

- A writer may pass if no row is held back for its client. Its own rows land first. The agent names the large transactions, and each session that shared the call looks for its own among them.
- Nobody passes before the deposit has committed, since the writer may have computed its rows from the batch's.
- Nobody passes while a small transaction shares a row with a large one. That row would show ahead of the rest, and to hold back only that transaction would leave others resting on a write with one copy.

## Measured
| 200,000 rows, one run each | Its statement | Its `COMMIT` | Another writer's longest wait |
|---|---|---|---|
| Before cutover, on a very busy machine | 7.2 s | 12.5 s | 1.6 s |
| Before cutover, on 32 quiet cores | 9.1 s | 13.2 s | 2.7 s |
| After cutover, on 32 quiet cores | 9.8 s | 15.1 s | 0.15 s |

A million rows after cutover, with a router's 128 MB and an agent's 512 MB on a busy machine, took 51 s for the statement and 63 s for the `COMMIT`. Another writer waited 0.64 s at most.

## What failed at first
- An agent's own seal, as when it carries a load, was given a part and took it for the whole. The guard cursor failed its commit, as meant. Only the port's transactions go in parts now.
- Any large delete under `ON DELETE CASCADE` was refused. In one statement, the cascade finds no row, but fires our trigger with all the rows that the statement itself has deleted. No setting can list a million keys, so they are known by their version rows.

## What stands in the way
- The wait before cutover is the deposit's own time: one session reads 200 parts, and another writes each in turn. It grows with the rows. To pass before the deposit, a commit would have to prove that it had used none of the batch's tables, nor any written by someone who had.
- A reader of a table with any unsettled write waits for the whole batch, because the port's question has only two answers.
- A rollback or a detach waits for a landing under way.
- A prepared transaction's holder counts as alive for only a minute, so a serializable one whose landing takes longer gets `40001`.
- Parts land in the order of their keys. Before cutover, a renumbering of a unique column therefore clashes in each, and halving them to find the misfits stops the link for a minute. The deposit should be stored in one statement then, as after cutover.
- Datasets with a record API keep the limit of 20,000.
