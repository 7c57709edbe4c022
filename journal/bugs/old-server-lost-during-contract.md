# No command led on if the old server was lost while contract waited
Status: fixed. Checks: `steps-old-store-lost-while-contract-waits`

## Who found it
An independent tester (a model) showed it for a wait that [was then taken out](old-store-stale-at-contract.md). That a transaction in the new store leads to the same state was found by reading.

## How it showed
Contract was committed and the link was still mirrored when the old server was lost. The new store had every write and served none. `rollback` was refused after contract,
and `contract --leave-old-store` with `not_clearing`.

## Cause
A link's contract first closes the old store. `--leave-old-store` could end a move without that step only for a server that answered and was empty.

## Fix
The command takes the same way for a link whose old server does not answer fresh looks. The move ends, and the new shard leaves it as after any contract. Closing the old store only stops it from
vouching for reads and serving lists under earlier orders, and a server that is gone does neither. That is the operator's word, and the model lists it as an assumption.

A look during contract asks the new store first, so its loss looked like the old one's. It is now reported as `mirror_unavailable`, and the command is then refused: the old
store may be needed to give the new one back its writes.

## Test
`MovesTest.aContractThatStillWaitsCanGoOnWithoutOldServersThatAreGone`, which failed without the fix. On a fleet, with contract held by a wrapped transaction in the new store, the command
was refused with both servers up and with both down, and with only the old one down the new store then served alone. The refusal while the new one is down has no test of its own.

## Cost
A write that was in flight stands without the old store's word, as it does for a server that came back empty.

## What failed on the way
Nothing.
