# A batch that was run again wrote nothing, and succeeded
Status: fixed. Checks: `loss-batch-dropped-at-retry`

## Who found it
An independent tester (a model) of the known losses.

## How it showed
With the store down, `executeBatch` failed with `08001`, whose advice is "run it again". Run again, it returned no counts and no error, and wrote no row.

## Cause
JDBC empties a batch whenever it is executed, and the wrapper did so too although nothing had been sent. Moving to the port does not end that: the driver itself empties it.

## Fix
After a batch fails with a code that invites a retry, `executeBatch` fails with `55000` until a row is added or the batch is cleared. Keeping the rows would
bring back the copying of parameters, which had [bugs of its own](wrapper-replays-changed-parameters.md).

## Test
`SwitchbackDataSourceTest.aBatchThatIsRunAgainNeverSucceedsWithNoRows`.
