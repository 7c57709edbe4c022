# A restored store served without the rows of an extension's table
Status: fixed, by a refusal. Found by an independent tester (a model), in `ops-restore-drops-extension-rows`.

## How it showed
A row was written in both stores, as the port's hint says. After cutover the new store was restored from before that. It served without the row, and contract dropped the last copy.

## Cause
Those tables were compared only until cutover, and never at a readmit.

## Fix
A readmit first compares them, if the old server has restarted, or the new one has and is to serve (`UncarriedRows`). While they differ the link stays closed, and `status` names the table.
They are not copied: our role seldom may write them, and nothing says which store is right.

A table that already differed while both stores ran does not count. Otherwise an extension's own worker would turn each plain restart into an outage.

## Test
`OutsidersTest.aStoreThatIsRestoredWithoutThemStaysClosed`.

## Cost
Each look at a whole database's move reads those tables once more. Only the agent's memory has the earlier difference, so if both it and a server restart, such a table holds the link until it is copied or declared to stay.
