# A loaded table that was attached was taken for a new partition, and ETags stood still
Status: fixed. Row: new. Checks: `version-stands-still-after-slow-exchange` `version-stands-still-after-partition-exchange`

## Who found it
A tester (a model) of [the fix for changes with no rewrite](versions-stand-still-without-rewrite.md).

## How it showed
A root's partition was dropped. Five seconds later a loaded table was renamed and attached in its place, in one transaction. A PUT with the earlier record's ETag won.

## Cause
A partition that is made as one needs no fresh epoch, since our row trigger sees all its rows. It was told by its row type having been written in the transaction that joined it to its table.
That is also so for a table that is renamed, or made and loaded, in the transaction that attaches it.

## Fix
`ATTACH PARTITION` writes the catalog row of every column in the same command as the row of `pg_inherits`. `CREATE TABLE ... PARTITION OF` writes them in earlier commands of that transaction.
So a partition counts as made only if some column has that transaction's id and a lower command number (forms.sql). Whatever writes the columns later can only cause a needless epoch.

## Test
`RecordFormsTest.aRootsPartitionThatIsExchangedGivesNewVersions`: its two cases of two transactions failed before. `aPartitionThatIsMadeAsOneLeavesThemThoughItHasRows` guards against over-reach.

## Cost
A table that is made empty and attached in one transaction now gives the shard a fresh epoch if it has rows by the agent's next look, or has partitions of its own. That was already so with two transactions.

## What failed on the way
The first mend distrusted a new partition if another had left since the last look. That missed an exchange with a look in between, and a further table's partition that came with none leaving. It is gone.

## A regression
The fix's tester (a model) rolled an `ALTER` back just after the `ATTACH`, and an earlier ETag won again (`version-stands-still-after-rolled-back-alter`). A row's `cmin` shares its field with `cmax`, so that update had overwritten it.
A column now counts only while its `xmax` is 0 (`RecordFormsTest.soDoesOneWhoseColumnWasThenAlteredInVain`).
