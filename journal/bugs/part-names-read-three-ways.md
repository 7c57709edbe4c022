# In a reshard, pools that followed the manual could not reach their keys
Status: fixed. A canary with drawn ids is refused.

## Who found it
An independent tester (a model), in four ways with no fault.

| It showed as | Cause | Fix |
|---|---|---|
| After a move of `ranges` to as many shards, no name led to the new ones. | A share went by the old store's rule, though its name had the new store. | It goes by the rule of the store that it names. |
| In a first split by `hash`, the Java client picked the wrong pool for half of the keys. | The client used the single shard's rule, which nobody had chosen, and the port the new one. | Client, port and gate all ask `DatabaseName.ruleOfShares`. |
| A merge's canary shut out the pools that name the new store. | The port wanted all of the name's links open there. | One is enough. The triggers refuse the others' writes. |
| In a canary, half of the inserts that drew their id got `SB421`. | A server draws the ids of all its links. | Such a move has no canary, unless its owner declares that inserts go by their id. A sequence that follows each canary's links was not built. |

A connection that was taken before `start` can have a part that the new rule does not give its value, and then found no row. The port does not know the value, so the client refuses that connection's next transaction.

**Left open:** a move that 0.5 planned still allows that canary. In a canary, a session that names the new store also reads its copies of the other links.

## Test
`SwitchbackDataSourceTest` for the first two, `RoutedDatabasesTest.inAMergesCanaryTheNewStoreIsOpenToItsOwnName` and `BlockFitTest.aServerThatDrawsForSeveralLinksRulesOutACanary`.
