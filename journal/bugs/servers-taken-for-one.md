# Two servers were taken for one database
Status: fixed. Checks: `loss-servers-taken-for-one`

## How it showed
The README's demo failed on a fresh machine with `main-3 is the same database as main-2`.

## Cause
A database's identity was its name, its number and its server's start time. The local fleet copies one disk image and
starts the servers together, so the first two are always equal, and the clock gave two of them the same microsecond.

## Options
| Option | Verdict |
|---|---|
| The system identifier | A copy of a disk has it too. |
| Add the port, the address or the data folder | Equal in containers, hidden by poolers, or for superusers only. |
| Probe only where the start times are equal | Saves a few round trips of `plan`, and keeps two mechanisms. |
| Hold a lock in each, and look for the others' | Taken. |

## Fix
`SameDatabase` takes a randomly numbered advisory lock in each shard in turn, keeps it, and reads which of them that database holds.
The locks belong to transactions, so a pooler changes nothing, and nothing is stored.

## Test
`PlaceTest.twoServersThatSayTheSameOfThemselvesAreTwoShards` failed with the demo's message. The older tests of two spellings of one database still pass.
