# An unknown outcome was told while the transaction was still open
Status: fixed

## Cause
After cutover, reads [wait for a commit that has lost its holder](orphaned-commit-read-as-absent.md). But a server learns of a holder that has lost power, or is cut off, only by a timeout of 4 s.
The router may know sooner, and said 504 or `08007` at once. A client that then read found nothing, and the resolver completed the write afterwards.

## Options
| Option | |
|---|---|
| Every read waits for all that was sealed before it | Each read would take as long as a commit, and one paused holder would stop all of them. |
| The router sleeps for 4 s | A large transaction is given longer, and a dead connection is usually noticed at once. |
| **The router has any agent drain the link, and only then answers** | Chosen. Only a client whose outcome is unknown waits. |

If no agent can do that within 5 s, the router answers all the same. A request that a paused agent has not yet begun may also still be applied, as on any server.
Asking until one answers was weighed again and not built: a router cannot tell a new store that is dead from one that it cannot reach, so every writer in flight at a crash would hang until the detach.
`HolderTest.soItIsIfNoAgentCanSayThat` is expected to fail.

## Test
`MoveTest.afterCutoverAnUnknownOutcomeIsToldOnlyOnceAReadWouldShowIt` and `HolderTest.anUnknownOutcomeIsToldOnlyOnceAReadWouldShowIt`, both in the router.
