# An alias on a suspended layout that does not serve went on answering
Status: fixed. Row: new. Checks: `client-trial-alias-answers-while-suspended`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A team tried a rebuild through an alias of its own. That layout was suspended, and 30 s later the alias still showed a deleted record. Release 06b7e546 does the same.

## Cause
Only the aliases of the layout that the fence names were ever shut.

## Fix
`SideAliasGuard` has every suspended layout that lacks the stable alias share its aliases with a closed index of its own, `switchback-NAME-N.is-suspended`.
Every 2 s that index is given exactly the layout's aliases, so one that has moved to the serving layout answers again. It is deleted when the layout is resumed, dropped or released.

## Test
`AliasShutterTest.thoseOfALayoutThatDoesNotServeAreShutByThemselves` and `IndexOutageTest.thoseOfALayoutThatDoesNotServeFailWhileItIsSuspended`. Both failed without the fix.

## Cost
Each well layout is asked about twice every 30 s, in case a slow agent has shut it late. Not measured. An alias that leaves a suspended layout fails for up to 2 s more.

## What failed on the way
Using the serving layout's closed index was rejected on paper: it is deleted whenever that layout is found well.

Left: a layout that does not serve, and is behind without being suspended, keeps its aliases open.

## Later: a layout that is behind
Check: `loss-side-alias-answers-behind`. The guard of the side aliases asked only whether the layout was suspended. It now has the serving guard's rule: shut if suspended or long behind, and open only once it is known to be current.
Merging the two guards was weighed and left: the serving one opens as part of a switch, and has other intervals. `IndexOutageTest` tries both causes.
