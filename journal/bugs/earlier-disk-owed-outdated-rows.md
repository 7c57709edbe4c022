# A disk from before `amend` brought deleted rows back, in both stores
Status: partly fixed. Found by an independent tester (a model), in `app-amend-forgets-new-tables-writes`.

## How it showed
A new table was filled, the old store backed up, a row deleted, and `amend` run. After a restore the row was back, and `verify` passed. So were the values of a column that had been dropped and added again.

## Cause
The restored disk takes the amendment again, and so owes the other store all that it finds. The comparison of an earlier disk passed over what is owed, since that may be the only copy.

## Fix
No round of verification begins while either store owes a value, so a round's beginning notes in both that the amendment has been carried. If the later disk has that note, what the earlier one owes gives way too.

## Test
`NewcomerTablesTest.aDeleteFromBeforeAmendDoesNotComeBack`.

## Cost
Four small queries as a round begins, in a move that has been amended.

## Later: while `amend` is still carrying
No note exists yet, and a deleted row came back. Worse, a row that was inserted since the backup and had yet to be sent was lost, although the new store had it as text.
That text is frozen when the table becomes a member. So the readmit now takes it for every record that has no version (`hold_back_uncarried`), and stores those with the ones that were held back, since they may refer to each other.
Filling the table before the disk takes the amendment was weighed, but the members that its rows refer to are still behind then.
`NewcomerTablesTest.norIfTheDiskIsLostBeforeAmendHasCarriedTheTable` shows it. Such a readmit takes one more pass.

An added column that was dropped and added again has no such text. But the amendment lists the origins of dropped columns, and the disk has one of those alive. It then does not take the amendment until the operator has repeated
the drop and the add (`RemadeColumns`). Letting the other store's records prevail was weighed, but those lack the uncarried values of every other added column.
`AddedValuesTest.aDiskFromBeforeAColumnWasMadeAgainWaitsWhileAmendHasYetToCarryIt` shows it.
That test also found that the later values came back to the old store alone, at a version that the new store had without them. Such a record now gets a further version, and is sent.

## Later: with no write since the backup
`app-remade-column-gets-dropped-values` still failed. Its amendment had nothing to send, so both disks had the same marks, neither counted as the earlier one, and nothing was compared.
With equal marks, the disk that lacks the note is now the earlier one (`Suspects.earlier`). The note does not outrank the marks, since a wrong guess would have owed values give way.
`NewcomerTablesTest.norDoADroppedColumnsValuesIfNothingWasWrittenSince` shows it. It costs two small queries in a readmit with no common mark.
