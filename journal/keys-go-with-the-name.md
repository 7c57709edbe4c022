# A foreign key is only on the table that has the name
A partitioned twin had a copy of each key, which [outlived the application's](bugs/dropped-key-still-cascades.md). The options were weighed by reading, and nothing was timed.

| Option | Why not, or why |
|---|---|
| Keep the copy, and have `amend` carry a drop | Rows are lost between the drop and `amend`. |
| Also stop mirroring the copy's actions | Nothing is lost, but valid deletes fail until `amend`. Kept only for keys that a plan declares. |
| Give the twin its keys just before the swap | The copy is there for as long as the swap waits, which may be hours. |
| **Add each key to the partitions at the swap, validate, and let the table take them over** | There is never a second key. It also serves a partitioned table that refers to the swapped one. |

The price is a while in which the partitions have the key and their table does not. A rollback may come then, so the partitions' keys carry a comment that says whose they are.
A row in our schema would not do: the next swap may be another dataset's.
