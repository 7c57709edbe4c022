# Connections to the stores were not verified by default
Status: partly fixed. Row: S6. Checks: none

## Who found it
The project's own documents.

## How it showed
By reading: with no `sslmode`, the driver believes any server, and falls back to plain text.

## Cause
We kept libpq's default.

## Fix
Before it connects, `adopt`, or `plan` or `start` of a move, refuses a store with a host beyond loopback unless the URL or `PGSSLMODE` names a mode. Left: a store that is already in use keeps its URL, since a refusal there would stop traffic in a rolling upgrade, and `readdress` takes any URL, since controllers do not know the agents' environment.

## Test
`TlsSettingsTest.aStoreBeyondLoopbackMustNameItsMode`. It tests the new check alone, so it could not be run without it, and no fleet has had a store beyond loopback.

## Cost
A new refusal, `sslmode_missing`.

## What failed on the way
Nothing.
