# A move's old tables answered stale reads while contract waited to drop them
Status: fixed for roles that read by a grant; partly fixed for the tables' owner and superusers. Row: R7. Checks: `move-stale-at-contract`

## Who found it
An independent tester (a model).

## How it showed
A reader that held its lock, as `pg_dump` does, kept contract from dropping the old tables. The new store served alone meanwhile. Ten seconds after a write was
acknowledged, a new session on the old store read the value from before it, with no error.

## Cause
No fence stops a plain read. Only the drop ended them, and it came last and could wait for ever.

## Fix
- A link's contract first takes the old tables' strongest lock for a moment (`OldReaders.outwait`). So a reader holds contract up while both stores are still written, and a dump that is under way ends well.
- Between closing the old store and letting the new one serve alone, it revokes `SELECT` on the old tables, their columns and their partitions from all but the owner (`shutOut`).
  That waits for no reader. The revoked rights are taken as agreed, or they would count as a change of the tables and stop the drop.

## Test
`LongTransactionTest.contractKeepsTheOldTablesWrittenWhileAReaderWouldKeepThemFromBeingDropped` and `theOldTablesCannotBeReadOnceTheNewStoreServesAlone`. Both fail without the fix.

## Cost
Each link's contract takes one more lock, for which writes wait a moment. After `contract --leave-old-store` the tables that stay have lost their `SELECT` grants. Not measured.

## What is left
The owner, superusers and members of `pg_read_all_data` can read stale rows between a link's contract and the drop. That is a few seconds, unless another link is held up or the drop is refused.

## What failed on the way
These were rejected by reasoning, and not built.
- Revoking from the owner: foreign keys from the old tables are checked with the owner's rights, so deletes in tables that stay would fail. The server's other links still land records, too.
- Renaming the tables, which would stop everyone: those other links, and a readmit during contract, find them by name.
- Revoking before the close: controllers that are restored to before the contract could then roll back to tables that the application cannot read.
