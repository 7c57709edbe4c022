# `readdress` ended the port's sessions
Status: fixed

## Who found it
An independent tester (a model). Adding a standby to a healthy shard's URL cut open transactions, and ended holders of advisory locks.

## Cause
A session compared the whole address, so any change looked like a detach.

## Fix
A connection stays while its own host and database are in the address. So a new `sslmode` holds only for later connections.

## Test
`OrdinaryWorkTest.aStandbyThatIsAddedToTheAddressEndsNoSession`.
