# At a release, a copy of the index was taken for its successor
Status: fixed. Row: new. Checks: none

## Who found it
It was suspected from reading, and then reproduced by a developer (a model) on a real server.

## How it showed
A snapshot that is restored under another name brings the index's aliases along, ours included. On a fleet, with such a copy made by hand, the layout was suspended and
no search was answered. But a release then took the stable alias off the real index, closed that, and left the alias on the copy.

## Cause
Any other index that had one of our aliases counted as another layout.

## Fix
An index with the leaving layout's own id is never its successor, and loses the aliases that both have.

Left: while the copy has our aliases the layout stays down, and `status` gives only the cluster's error. A copy of an earlier layout has the stable alias,
and so adds its documents to direct searches, until the aliases are next pointed, which is every 10 s.

## Test
`AliasesTest.aCopyOfTheIndexDoesNotSucceedItAtARelease`.

## Cost
None.

## What failed on the way
Nothing.
