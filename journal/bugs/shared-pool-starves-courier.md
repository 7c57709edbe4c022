# Wrapped transactions filled a pooler's pool, and starved the courier that they waited for
Status: fixed. Row: H6. Checks: `client-pooler-shared-pool-stalls` `pooler-footholds-fill-small-pool`

## Who found it
An independent tester (a model) of the clients.

## How it showed
The application and the agents shared a PgBouncer pool of 20. With 40 writers, most writes failed after a cutover.

## Cause
On the new store a wrapped transaction waits in `reads_stand`, before its commit, until the courier has cleared the writes that it may have read. Twenty of those held
every server connection. The courier queued behind them until they gave up after 2 s, and the next twenty took their place.

## Fix
`ReservedConnection`: behind a pooler, an agent's calls to a new store's outbox end with `COMMIT AND CHAIN`, so the pooler leaves it that server connection. It begins once the new
store is built, since the pool may be full by the first write after cutover. The open transaction has no lock and no snapshot. While no write is on its way it goes to the back of the
pooler's queue once a second, so that a small pool or a `PAUSE` is not starved. Nothing changes in the client, so earlier ones gain too.

## Test
`ManagedServerTest.theCourierGoesOnThoughOthersWantEverySessionOfThePool`, on a real PgBouncer.

## Cost
One server connection for each agent, in the pool of each new shard. An agent's links to one such shard take turns on it.

## What failed on the way
Two designs were dropped on paper. Failing a waiter sooner only hands its connection to the next one in the queue. Giving way at the start of a call would do so just as a burst of writes begins.

A tester of the fix gave two agents a pool of 2. They kept both sessions, and a `PATCH` went from 26 ms to 1.25 s. A foothold now looks once a second whether its role has any other
session on that server, and stands down for ten minutes if not. `couriersThatWouldKeepEverySessionOfThePoolKeepNone` failed before. A direct session of the same role hides a full pool from it.
