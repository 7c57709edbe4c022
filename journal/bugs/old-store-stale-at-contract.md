# A move's old tables answered stale reads while contract waited to drop them
Status: fixed for roles that read by a grant, and [later](stale-reads-at-contract.md) for the others. Row: R7. Checks: `move-stale-at-contract` `steps-old-store-lost-while-contract-waits`

## Who found it
An independent tester (a model).

## How it showed
A reader that held its lock, as `pg_dump` does, kept contract from dropping the old tables. The new store served alone meanwhile. Ten seconds after a write was
acknowledged, a new session on the old store read the value from before it, with no error.

## Cause
No fence stops a plain read. Only the drop ended them, and it came last and could wait for ever.

## Fix
- Between closing the old store and letting the new one serve alone, a link's contract revokes `SELECT` on the old tables, their columns and their partitions from all but the owner (`shutOut`).
  That waits for no reader. The revoked rights are taken as agreed, or they would count as a change of the tables and stop the drop.
- If the drop is then held up, the owner loses `SELECT` too. Only the transaction that drops the tables grants it again.

## Test
`LongTransactionTest.aReaderOfTheOldTablesHoldsUpOnlyTheirDropAndEvenTheirOwnerIsThenShutOut` and `theOldTablesCannotBeReadOnceTheNewStoreServesAlone`. Both fail without the fix.

## Cost
A dump that is under way fails at those tables, unless its role may read everything. After `contract --leave-old-store` the tables that stay have lost their `SELECT` grants. Not measured.

## What is left
Superusers and members of `pg_read_all_data` can read stale rows until the drop. So can the owner until the drop's first try, which is a few seconds unless another link or the
new store's last step is held up; and until the drop itself, in a table with a foreign key to one that stays.

## What failed on the way
The first fix had contract wait for the old tables' readers while both stores were still written, which served every role. An independent tester (a model) then lost the old server during
that wait. Contract was committed, the link was still mirrored, and no command led on. That is worse than a stale read, so the wait was taken out. The same state could still be reached while
contract waited for a transaction in the new store, which is [a bug of its own](old-server-lost-during-contract.md).

These were rejected by reasoning, and not built.
- Revoking from the owner at once: foreign keys from the old tables are checked with the owner's rights, so deletes in tables that stay would fail. The server's other links still land records, too.
- Renaming the tables, which would stop everyone: those other links, and a readmit during contract, find them by name.
- Revoking before the close: controllers that are restored to before the contract could then roll back to tables that the application cannot read.
