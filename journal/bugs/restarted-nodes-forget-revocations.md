# A revoked token came back after a restart, or at a controller with no leader
Status: fixed, but for two cases that no rule can mend. Rows: L8, and admitted entries

## Who found it
The project's own documents, and a reviewer (a model).

## How it showed
| Case | Cause |
|---|---|
| A restore revived a token, or forgot a `readdress`, if the nodes had restarted too | A node read its folder only when no controller answered, and a router that joined told nothing. |
| A restarted router took a revoked token | It confirmed a revocation before its file was written, never saved one that an agent had told it of, and served before it asked one. |
| A controller with no leader showed a revoked token the console | The overview is read from its own state. |
| Named tokens' requests could fill a controller's heap | Nothing counted them. |

## Cause
See the table.

## Fix
A router keeps what it has seen of each token in a file that outlasts its place on the roll, syncs it and its table before it confirms a change of tokens, and tells recovered controllers when it joins. An agent does the same with its last orders, if they share a dataset with the new ones. A router that starts out of touch asks every agent before it serves. With no leader, the overview answers only the cluster's own token. Each named token has a share of 16 MiB in a controller, in which a request counts as half a MiB and its body.

Two cases remain. If every folder that knew of a change is lost, nothing can tell the backup from the latest state. And a router that is cut off together with its agents sees just what it sees when the controllers are down, when it must go on serving. Only an expiry could end that, which would make all traffic depend on the controllers.

## Test
`AccessTest`, `RollMembershipTest.aRouterThatRestartsOutOfTouchNeverTakesATokenThatWasRevokedMeanwhile`, and the second cases of `ControllersIT.routersOutlastEmptyControllersAndKeepARestoreFromRevivingAToken` and of `FailoverIT`'s restore.

## Cost
A router syncs two files at each change of tokens, and one that starts out of touch waits up to 3 s more. A viewer's console is not updated while there is no leader.
