# A disk from before the move stayed unfenced while the new store was down
Status: partly fixed. Row: N2. Checks: `admitted-unfenced-write-gives-way`, which still fails

## Who found it
docs/moves.md admitted the window, and an independent tester (a model) wrote the check. How long it could last was found by reading.

## How it showed
After cutover, an old server that is restored to before `start` takes plain SQL, whose writes may later give way. That should end when an agent arrives. With the new
store down it did not end.

## Cause
A link's steps begin at the new store, so that a move which cannot reach it leaves the old one as it is. The fence came only with those steps.

## Fix
If the orders give any slice to the new store, the agent installs the move's fences on such a disk by itself (`OldServerReturn`). It needs neither the new store nor the controllers.

## Test
`MoveRestoreTest.aDiskFromBeforeTheMoveIsFencedAfterCutoverThoughTheNewStoreIsDown` failed without it.

## Cost
In a canary, the old store's own slices refuse plain SQL too until the readmit, as on any later disk.

## What failed on the way
The check pauses every agent, and nothing else can tell the disk its age. The only cure is for every adopted table to refuse plain SQL after each restart until it is
admitted, which would put the controllers on the data path. Letting the restored disk's write win would pass the check, and was rejected by reasoning: that write was made on the
backup's record, so it would take back every field that was acknowledged since.
