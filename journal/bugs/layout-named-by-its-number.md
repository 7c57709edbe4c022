# `Switchback-Layout` gave a layout's number
Status: fixed

## Who found it
`BadInputIT`, once.

## How it showed
A reply named its layout by the epoch that added it.

## Cause
The name was looked up in the router's table when the reply came. A router that is out of touch learns of a layout from a store, by its id. And a layout that has just been contracted or removed is no longer in the table.

## Fix
A router keeps every name that it has seen. When a store shows it an unknown id, it asks that shard's agents, and the dataset's replies wait for the first that knows. An agent of 0.5 cannot say, so the number remains possible until they are upgraded.

## Test
`RollMembershipTest.aRouterThatIsCutOffLearnsALayoutsNameFromAnAgent` and `aLayoutThatHasGoneSinceItAnsweredKeepsItsName`.

## Cost
One round trip, of a second at most, when a router first meets such a layout.

## What failed on the way
The store's answer could carry the names, but a router of 0.5 could not read that frame.
