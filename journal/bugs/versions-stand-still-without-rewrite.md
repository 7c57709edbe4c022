# ETags stand still when a record changes with no rewrite
Status: open. Row: new. Checks: `version-stands-still-after-renamed-label`

## Who found it
An independent tester (a model) of the fix for rewrites.

## How it showed
A renamed enum label, or `timestamp` to `timestamptz`, changed a record and not its ETag.

## Cause
Only a rewrite of a column, or a `TRUNCATE`, raises the least epoch.

## Fix
None yet.

## Test
The check, which is an expected failure.

## Cost
None.

## What failed on the way
Nothing has been tried.
