# Under a synchronous standby, a new password made open sessions' reads fail for good
Status: fixed

## How it showed
A tester, which is a model, changed a role's password while its pool was open. Every read in a block, and every error, then gave `40001`, though the standby was well. A full `CONNECTION LIMIT` did the same.

## Cause
The commit that confirms a read runs on a second connection, which logs in as the reader. A refused login counted as a silent standby.

## Fix
If that login fails, the router asks an agent for the commit, and goes on doing so for that session while it works. Ending the session would have mended the password, and not the limit.
The agent is not asked first, since outside a move the port needs none.

## Test
`CancelledCommitIT.anAgentConfirmsTheReadsOfASessionWhoseRoleCanLogInNoMore`
