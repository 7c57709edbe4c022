# A stale layout's aliases answer again when an agent takes over
Status: open. Row: new. Checks: `search-new-agent-reopens-stale-alias`

## Who found it
An independent tester (a model) of the fixes for searches.

## How it showed
A layout was behind, and its aliases were shut. Over two restarts of the agents they answered from stale documents for 5 to 8 s.

## Cause
By reading: a new `IndexSwitch` points the alias, which removes the shutter, before its watch has been stale for 2 s.

## Fix
None yet.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
