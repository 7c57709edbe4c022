# The SQL port let a listed role in with no TLS, and believed any store
Status: fixed

## Who found it
An independent tester (a model). Beyond loopback, a role in `--sql-passwords` logged in with `sslmode=disable`, and its rows crossed in clear. The same tester read the second half in the code.

## Cause
- The port asked whether the connection was private only before it took a password in clear. SCRAM hides the password, and we forgot the rest of the session.
- Agents refuse a store beyond loopback unless someone chose an `sslmode`. If that choice was only in the agents' `PGSSLMODE`, a router fell back to `prefer`, which checks nobody.

## Fix
The first question comes before either kind of login. A router with no mode, or with one that libpq would not know, connects only to loopback addresses. It decides once the name is resolved.
Falling back to `verify-full` would be as safe, but its error would speak of certificates, and not of the missing choice.

## Cost
Such a router needs `PGSSLMODE` before it is upgraded.

## Test
`ClientLoginTest.elsewhereItIsNotEvenAskedForWithoutTls`, which had expected the bug, and `LoginTest.withNoSslModeOnlyAStoreOnLoopbackIsGivenThePassword`.
