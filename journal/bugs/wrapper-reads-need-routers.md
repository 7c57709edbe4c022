# Under a search index, wrapped reads failed while the routers were down
Status: fixed. Row: L15. Checks: `client-wrapper-index-needs-routers`

## Who found it
An independent tester (a model) of the clients.

## How it showed
With no move and every router down, a `SELECT` gave 40001. The manual said that SQL goes on.

## Cause
A shard gives a ticket whenever it has an index, and readers settled it too, though the agent does nothing for them.

## Fix
Such a ticket says `only_for_writers`, and a transaction that wrote nothing skips the router. Earlier clients ignore the field.
Writers still need a router, and the manual now says so. A write is acknowledged only once every index has it or is suspended, or a later search would miss it. Only an agent can tell that, and clients reach agents through routers.

## Test
`BehindItsBackTest.underAnIndexOnlyAWriterSettles`, seen to fail before.

## Cost
None. Readers save a round trip.

## What failed on the way
Nothing.
