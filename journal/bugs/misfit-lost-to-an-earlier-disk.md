# A restored disk brought back a misfit's earlier record, and replaced the later one
Status: fixed.

## Who found it
[The comparison by content](earlier-disk-judged-by-versions.md) admitted that it passed over misfits. An independent tester (a model) wrote a test of that, and met a second cause.

## How it showed
The old store was backed up, and loaded with the triggers off. The new store of a move refused the loaded records, and kept them as misfits. After the backup was restored,
the old store served the earlier rows, and the new store had them too.

## Cause
- The new store's comparison takes any misfit for equal, since it has no rows.
- A misfit is tried again at its own version. A retry that ran during the readmit, on an earlier look, landed the restored record in the place of the kept one.

## Fix
The old store judges each kept record against its own rows (`Arbiter`). A retry lands nothing that was packed while the old store was being readmitted (`Ends`).

| Option | Verdict |
|---|---|
| Compare the kept text in the new store | On paper. That store may be unable to read the value, which is why it is a misfit. |
| Have the old store compare | Chosen. It needs no new function, so it works on an earlier release's too. |

## Test
`EarlierDiskTest.andSoIsOneWhoseChangedRecordsAreMisfits` failed with no fix, and twice more with the comparison alone: two of its three misfits were gone before it began.

## The other way round
Rows can hold more than their record tells, as do rows with no root row. Such a record would differ from the kept one though nothing had changed, so the comparison passes over it.
The test of that, `MoveTest.anEarlierDiskKeepsSuchRowsThoughTheMisfitsLackThem`, failed all the same: the restored disk lost a row, and had a value altered, with no copy saved.
Verification makes such a record a misfit by sending it again, under a new version. So the ordinary pass took the new store's poorer copy for a lost write.

Now the old store keeps such rows where their record is the one that the new store has as a misfit, and raises its own version. Where the records differ, it saves the rows first. That last branch has no test.

Not covered: a change with no version to a record whose earlier rows hold more than it tells.
