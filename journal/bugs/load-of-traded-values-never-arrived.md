# A rollback did not end after a load that traded many unique values
Status: fixed within one link. It was a regression from [carrying loads](load-left-by-a-closed-store.md).

## Who found it
The author (a model) of that fix. The README admitted it.

## How it showed
After cutover, 5,100 rows traded their unique values with our triggers off. The rollback never ended, and named no cause. After a restart the readmit did not end either, so the link stayed closed.

## Cause
- While the new store served, each chunk of 5,000 went by itself, so none fitted. Halving then tried every record of it, in 10,000 transactions.
- In a readmit the old store halved each parcel of 500 down to single records, three times over. It then tried all that it had held back again, with a statement for each row. That outlasted the call.

## Fix
- The records that differ go 20,000 at a time (`LoadPass`), and halving gives up after 50 clashes.
- If many clash, and they had to go in parts, the agent ends the new store's run. The readmit that follows has no limit on a transaction.
- Once 16 records of a parcel have clashed, the old store rejects a further half that clashes whole. Over 1,000 such records are tried only once, at the end of the pass.

A roll forward that the new store refuses had asked for a readmit by voiding its fences, in the same run. The controllers readmit each run once, so by the code none would have come. It now ends the run too.

## Test
`MoveWayBackTest.aRollbackThatComesAsAReadmitCarriesItToo` now has 5,100 rows, and timed out after 120 s before. `aTradeOfManyUniqueValuesArrivesByAReadmitIfNoTransactionHoldsIt` has both ways.
With 21,000 rows it took 50 s at a load average of 150. CI has 1,800 wide ones, which are too large by their bytes.

## Cost
Such a readmit closes the new server's links until it ends. If the clashes are real, against a rule that only the old store has, they stay closed until that rule is dropped or the store is detached.
A transaction that mends a load can hold 20,000 records, where it held 5,000.

## What failed on the way
With only the halving bounded, 21,000 rows still took over 120 s. Each landing tried the whole backlog again, and the last pass gave each row a spare value. It now tries deleting and inserting first.

Values that were traded between links are refused by name, since that cannot be told from a duplicate between two new shards, and a readmit would close the link for one of those. `rollback --all` is a detach, and has no readmit to ask for.

## A failure of its test
`MoveWayBackTest.aTradeOfManyUniqueValuesArrivesByAReadmitIfNoTransactionHoldsIt` failed once in CI. Its last report had the readmit's orders, and no readmit begun.
By the code, the agent had asked for a readmit twice, and each request begins a new run, so the rig's only readmit named a run that was gone. The controllers give one for each run, and now the rig does too. The test asserts what it did.
The second request was not seen or provoked. The test passed three times afterwards.
