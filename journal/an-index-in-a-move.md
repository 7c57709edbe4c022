# Moving a dataset that has a search index

## The problem
A move was refused while its dataset had an index. The way round was to release the index and build it again, which is hours with no search. All that a shard knows of an index
lives on that shard: the outbox, the search fence, the checkpoints and the misfits. A move replaces the shards.

## Which store feeds it
| Option | |
|---|---|
| The authority | Each cutover, rollback and canary would move the feed, and a detach would lose an outbox with the dead store. |
| Both, all along | Every document twice for two weeks, and the new store's copy would post every record. |
| **The old store until contract, then the new one** | Chosen. The old store has every acknowledged write at the same version, and a landing fires the feed's trigger like any write. So only contract needs a step. |

A prototype deleted the refusal and nothing else, on one link. Searches followed writes through cutover, rollback and detach, but at contract they stopped until the whole index had been compared.

## Contract
That comparison is the safe default, and we kept it: a new shard answers no search until its source is known. `IndexSuccession` only spares it. Once every new shard posts its writes, it drains the
old outboxes, and then asks whether each old shard still feeds the index. If so, nothing is missing, and the new shards count as copied. A link retires its old shard's feed before it goes alone,
so an agent with stale orders can neither answer a search from there nor send a document. The model has a mutant for each of those orders.

A served link waits for the succession only so that searches go on. One that is closed, as after a readmit, does not wait, and nor does any while the index is suspended: an outage of search must not stop writes.

The first design closed the old search fence and opened the new one, as a switch does, and drained both stores in between. It is not needed. While no link is alone both stores may answer at once, since each has every acknowledged write.

## Traps
| Trap | What we do |
|---|---|
| On a conflict in the index, a shard gives its record a higher version. A restored old store would do that for a write that it had lost, and the readmit would then overwrite the new store's only copy. | In a move the record is resent by its authority, which raises the version in both stores, and only if the document is of an earlier epoch. At the same epoch the other store has merely sent it first. |
| A restored shard counts as admitted when its readmit begins, before it has been given the other store's writes. | The index is caught up only once no link is reconciling. |
| The index's ticket for the SQL port names a shard, which an agent would take for a link. | There is none in a move. |
| A shard goes on giving out that ticket from `start` until the move has reached it. Agents took it for an ended move's, and one session's commits got `08007` 15 times running. | The ticket says that it is an index's, and one from before the move is settled at once. |
| An old shard died just after contract was committed. The other shards' links waited for the succession for ever, so `--leave-old-store` was refused. | The succession is given up once an old shard is out of reach. Its restart would have meant a comparison anyway. |
| A key that was deleted before the move and written again after cutover was missing from searches. Low keys did not show it: the copy carries tombstones only up to the last record. Past that the new store used the tombstone's counter again, and the feed's trigger compares counters alone. | A landing posts such a record itself. Replacing the trigger would have locked writers out in an upgrade. |
| A move's sweep could collect a tombstone that the index still needs. | It collects none on a store that feeds an index. |

## Not built
Writes do not wait for the index in a move, so `when_down: wait` is refused, and so is a rebuild beside a move. Nothing checks before contract that `document` can run in the new store.
