# A held connection's part changed its meaning at a reshard
Status: fixed for the Java client. Check: `app-held-connection-changes-part`

## Who found it
An independent tester (a model).

## How it showed
Two shards by `modulo` had four pools, and went to four shards by `hash`. Of 12 connections that were held from before `start`, 10 found no row for their own key.

## Cause
From `start` on, `1of4` is read by the new rule, since only that store has four shards. The client checked a held connection's value only if it had been taken while there was one shard.

## Fix
It checks each connection that was taken for a value, before each transaction. Another client names only its part, so nothing can tell which value it meant.

## Test
`SwitchbackDataSourceTest.soDoesOneWhosePartALaterReshardReadsByAnotherRule`.

## Cost
One look at the cached routes for each transaction. Not measured.
