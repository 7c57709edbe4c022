# Contract shut out an application that named the old store
Status: fixed by a refusal, for open sessions that write

## Who found it
An independent tester (a model). A monolith connected as `DATASET.STORE`, as the manual asks. From contract on, every statement got `SB421`, also on tables that stay, and nothing had said so.

## Cause
The old store is no longer the dataset's, so the name leads nowhere.

## Fix
The port notes a session that changes rows in an old store with no authority. `contract` is refused while one is open, and `status` lists all that name the old store.

To refuse for every such session would stop a reshard whose idle pools name their stores. To go on serving the name would need a session with no gate, which would also serve a disk that is restored to before the move.

**Left open:** contract does not wait for sessions that only read, or for an application that has none open just then.

## Test
`PortGateTest.contractWaitsForThoseWhoWriteWhatStaysUnderTheOldStoresName`, and a case of `OrdinaryWorkTest`.
