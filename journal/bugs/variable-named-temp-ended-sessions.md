# A variable named temp ended idle sessions at a restart
Status: fixed

## Who found it
An independent tester (a model). A session that had run only `SELECT 1` got `57P01`, because a trigger that never fired had `SELECT ... INTO temp`.

## Cause
It came with [an earlier fix](session-went-on-as-another-tenant.md). That word anywhere after `INTO` or `CREATE` counted as a temporary table, and a trigger counts for every session.

## Fix
It must stand where the grammar has the keyword. In a routine's body it is a name if `FROM`, a comma, the statement's end or the like follows.
A trigger in a language that the port does not read still ends such sessions, since nothing shows what it did.

## Test
`SameSessionTest.whenItsServerIsLostBesideATrigger`.
