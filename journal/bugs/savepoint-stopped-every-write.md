# One transaction with a savepoint stopped every write, and rollback
Status: fixed

## Who found it
An independent tester (a model). After cutover each write failed with "transaction ID 4294967299 is in the future".

## Cause
The seal took the `xmax` of the steps that it deleted for its savepoint's id. Where another subtransaction had locked such a row, that was a MultiXactId. It went into a slot, which every writer reads.

## Fix
The id is the `xmin` of the journal's row, which the seal inserts itself. The only other use of a row's `xmax` compares it with 0.

A slot that release 0.5 left so counts as a lost commit, and the resolver asks the old store about it. To ignore it would be wrong if that commit was really lost. Each look at a slot now costs a subtransaction that writes nothing.

## Test
`SealTest.aSealNamesItsOwnTransactionThoughASavepointSharesItsRowLocks` and `aSlotThatNamesNoTransactionIsResolvedAsALostOne`.
