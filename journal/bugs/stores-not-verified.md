# Connections to the stores were not verified by default
Status: partly fixed. Row: S6. Checks: none

## Who found it
The project's own documents.

## How it showed
By reading: with no `sslmode`, the driver believes any server, and falls back to plain text.

## Cause
We kept libpq's default.

## Fix
Before it connects, `adopt`, or `plan` or `start` of a move, refuses a store with a host beyond loopback unless the URL or `PGSSLMODE` names a mode. `readdress` refuses a URL that drops the mode of the present one, which is easily done in the haste of a failover. It cannot ask for more, since controllers do not know the agents' environment.

Left: a store that is already in use keeps its URL, since a refusal there would stop traffic in a rolling upgrade.

## Test
`TlsSettingsTest.aStoreBeyondLoopbackMustNameItsMode`. It tests the new check alone, so it could not be run without it, and no fleet has had a store beyond loopback. `AddressesTest` failed before `readdress` had its check.

## Cost
A new refusal, `sslmode_missing`.

## What failed on the way
Nothing.
