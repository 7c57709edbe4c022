# In a handoff of many links, sessions went back to the store that they had left
Status: fixed

## Who found it
The statement logs of `bin/bench links`, while [tracing the leave server](../the-leave-servers-time.md).

## How it showed
Each of the port's sessions changed stores several times in one cutover, and its client waited for all of them.

## Cause
A router learns a link's new route from the store, before the controllers have it. It forgot all such routes with each new revision, and each link's report made one.

## Fix
`Routes` keeps what the stores have shown of the same move, until the controllers have caught up.

## Test
`RoutesTest`.

## Cost
None known.
