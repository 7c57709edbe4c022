# After a handoff, pgjdbc's `updateRow` wrote another column
Status: fixed

## Who found it
An independent tester (a model), with no fault. Another had shown that a prepared statement lost its table's name.

## How it showed
`updateInt("tax", 902)` overwrote `gross`, with no error, in 6 of 40 tables. A table had the number in the new store that another had had in the old.

## Cause
A result names each column by its table's number and its place. pgjdbc asks the catalog for the names once for each connection, and builds its `UPDATE` from them. The port passed those numbers unchanged.

## Fix
Once a session of pgjdbc has changed server, each table gets a number above all that it has been shown. Its question is known by its text, and is put in the present server's numbers.
A statement that is prepared again ties its first description's columns to the new ones. Any other number from an earlier server finds nothing.

| Option | Fault |
|---|---|
| Remember every number, and replace only those that clash | Each session would hold a map of its tables, also with no move. |
| Show 0 for such a table | `updateRow` would fail for the rest of the connection. |
| Do it for every driver | Others put the number into SQL of their own. pgjdbc is known by its login's parameters. |

## Test
`TypeNumbersTest.pgjdbcTakesNoTableForAnotherThatHadItsNumber` and `aPreparedStatementStillNamesItsTable`.

## Cost
8 bytes for each column of pgjdbc's prepared statements. A result from before a handoff or a restart has no names after it, unless the connection had asked for them.
