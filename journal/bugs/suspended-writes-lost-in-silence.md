# Nothing said that a suspension's writes may have been lost
Status: fixed. Row: N5. Checks: none

## Who found it
It was left over from [the change of the default](suspended-write-lost.md), whose check had shown a lost write and a `status` that named no loss.

## How it showed
With `when_down: suspend`, the old server comes back from a backup while the new store is suspended. The link recovers unaided, and
`history` shows only `suspend` or `readmit`.

## Cause
The rules asked only whether the old disk had all that the new store has. The writes with one copy are in no other place to compare with.

## Fix
When a link that is suspended, or catching up, first reports another run of its old server, the log gets `writes_may_be_lost`. `status` repeats the
latest such entry as a note until the new store is next emptied or the move ends. No format changed.

## Test
`SuspensionsTest.aRestartOfTheOldServerThatMayHaveLostWritesWithOneCopyIsTold` failed without it. It was not run on a fleet.

## Cost
A plain restart during a suspension is told too. A disk from during the outage looks the same as one that lost nothing.

## What failed on the way
Nothing. The loss itself is what `suspend` asks for.
