# A new store was called verified while it was being emptied
Status: fixed. Row: R10. Checks: a sequence of three detaches and restores

## Who found it
An independent tester (a model), with a script that takes a move through one fault at a time.

## How it showed
A new store came back on a disk from before a detach. For about a second `status` said verified with no blocker, while the store was emptied and built again.

## Cause
A store that answers and holds another layout, or none, gives a look with no facts. Such a look changed nothing in the log, unless it
also said that the store was out of reach. So the facts from before the restore stood until the store had been built again. The same held for an empty
new store that restarted between two looks, and for an old store's disk from before `start`.

## Fix
Such a look, under the present orders, takes the admission out of the link's facts (`Looks.findsMoveMissing`). The link is then unreported, so `status` is busy and
every gate refuses. The rest of the facts stay, because they order later looks. If the look was a late one, the next puts it right.

## Test
`DetachesTest.aStoreThatAnswersWithoutThisMoveIsNoLongerVerified` failed without it. The sequence failed in 1 of 3 runs before the fix, and passed 4 of 4 after it.

## Cost
None known.

## What failed on the way
Nothing was tried and dropped. Until an agent has looked, the old verdict still shows; a cutover then is declined by the store.
