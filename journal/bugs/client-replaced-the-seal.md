# A client could replace the port's seal
Status: fixed

## Who found it
An independent tester (a model). After cutover a role ran `DEALLOCATE "switchback_SEAL"` and prepared its own statement under that name. The port bound the secret pass to it,
and with the pass the role read a column that it had no right to.

## Cause
The port kept its twelve usual statements prepared in the client's session, and trusted its own list of them. The gate and the commit could be replaced alike.

## Options
| Option | |
|---|---|
| Refuse SQL that names ours | A function can put the name together. Not built. |
| Random names | `pg_prepared_statements` lists them. Not built. |
| The unnamed statement | It would drop the client's. Not built. |
| **Close, parse, bind, run and close each in one go** | Chosen. Nothing of the client's can come between, and nothing is left to list. The port's list is gone. |

## Cost
The server parses three to ten short statements more in each transaction. No round trip is added. We did not measure it.

## Test
`OwnStatementsTest`.
