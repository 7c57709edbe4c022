# A change of primary could be missed behind a balancer
Status: refused unless declared. Checks: none

## Cause
A look at an index's primaries is two calls that must reach one node: the barrier, and the reading of that node's routing. Any URL was accepted, with a sentence in the manual.

## Options
| Option | Verdict |
|---|---|
| Tie the two calls together | A bulk's reply does not name the node that took it, and a balancer may split one connection's calls. |
| Ask several times which node answers | A balancer that only fails over looks like a node. |
| Compare the URL with the addresses that the nodes publish | Taken. |

## Fix
`plan` and `start` refuse a URL that answers and is no node's own, and `doctor` names it. A cluster of one node is exempt. A forwarded port looks like a balancer, and needs the declaration too.

## Test
`ThreeNodesTest.aUrlThatIsNoNodesOwnIsRefusedUntilItIsDeclared`.
