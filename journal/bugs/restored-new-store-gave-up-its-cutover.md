# A restored new store that was being read gave up its cutover
Status: fixed, but for a circle of rows. Found by an independent tester (a model), in `core-restored-new-store-undoes-cutover`. [The real keys](../real-keys-in-the-new-store.md) brought it in.

## How it showed
The old store served again with no command, and the new one had 1,773 of 3,000 child rows. The others were misfits.

## Cause
A report kept the restored disk from dropping its foreign keys, and a readmit sends children before parents. A store with a misfit declines to open.

## Fix
Before it opens the new store, a readmit sends the misfits again for as long as their number falls. So does the catch-up after a detach.
Rows that refer to each other in a circle, and are too many for one parcel, still leave the old store serving. Waiting for the report would be an outage.

## Test
`LateKeysTest.aRestoredNewStoreThatIsBeingReadTakesChildrenBeforeTheirParents`, which failed without the fix. A readmit with no misfit pays one query.
