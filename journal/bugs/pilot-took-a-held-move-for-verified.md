# Torture's operator took a held move for a verified one
Status: fixed. Found by `bin/torture --seed 12773 --duration 3m`, on a very busy machine.

## How it showed
A reshard of two shards into one stayed at `old_store_restarted`, with "the new store is empty". The run also reported about 3,000 other violations. The 98 of those that it printed
were all keys of `east-0` that the new store lacked.

| Seconds | |
|---|---|
| 0 | The new server comes back with an empty disk, after cutover. |
| 1 to 8 | One agent is paused, and the other is cut off. |
| 13.4 | The new store has its schema again. |
| 15.0 | `east-0` crashes, before its link has opened. |
| 17.6 | The link of `east-1` takes its first write. That of `east-0` never takes another. |
| 29 | The operator goes on as if the move were verified. |

## Cause
The product was right: [nothing could vouch for that disk](old-disk-taken-unasked.md), so the link waited for a statement. `Tour.vouchIfAsked` is there to make it, unless the move is verified.
But `Pilot.isVerified` did not count `old_store_restarted` against a verdict. A held move is not busy, and the held link was still cut over by its intent, so the cutover's gate listed nothing for it.
The operator made no statement, and had the new store checked for records that had never been copied.

## Fix
A move with that blocker is not verified. The checker and the faults are as they were.

## Test
`PilotTest.aMoveWithALinkThatWaitsForAStatementIsNotVerified`, which failed before. The crash must fall within a readmit, so the seed does not bring it back at will.
