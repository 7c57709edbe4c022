# Some faults of a search cluster could go unnoticed
Status: partly fixed. Row: R9. Checks: none

## Who found it
The journal admitted them. An independent reviewer (a model) listed them.

## How it showed
From reading; none was reproduced.

1. A bulk that is delayed past a delete, a collection and a restore of the cluster brings the deleted document back.
2. A look can miss a change of primary behind a balancer, on an index that blocks writes, or when a primary has moved between two nodes that both lost the manager.

## Cause
1. The old disk brings back the door that the bulk is bound for, and has no tombstone.
2. The look's barrier is a bulk, which must reach the node that answered the search.

## Fix
1. The catch-up from an old disk changes the doors before it compares. What landed earlier is found by the comparison, and what comes later is refused.

The second was not tried. It needs a partition inside a cluster of several nodes together with one of those conditions. No fix is known behind a balancer: no reply to a search or a bulk says which node took the call, so two calls cannot be tied to one.
Asking the manager for the routing at each look would fail every search during an election, and a cut-off node can still take itself for the manager for some seconds. A layout that blocks writes is suspended at its first write, unless its plan says `wait`.

## Test
`SearchRestoreIT.anOldDiskAnswersNoSearchUntilItHasCaughtUpAndVoidsTheVerdict` now requires that the disk's door is closed.

## Cost
Searches come back 2 s later after an old disk.

## What failed on the way
Nothing.
