# A commit that was refused kept its settings
Status: fixed

## Who found it
An independent tester (a model). After cutover, a serializable transaction set another tenant and wrote. Its commit got `40001`, and the session stayed that tenant's.

## Cause
`PREPARE TRANSACTION` keeps settings as `COMMIT` does, and `ROLLBACK PREPARED` does not undo them.

## Fix
After such a rollback the port reads the session, and puts its settings back as it last read them. If those may be out of date, or a function may have made one, the session ends with `57P01`.
Reading the settings before every transaction would spare those sessions, but all would pay for a refusal that few meet.

## Test
`SameSessionTest.afterACommitThatWasPreparedAndThenRefused`.
