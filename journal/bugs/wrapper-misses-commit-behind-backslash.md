# The wrapper could miss a COMMIT in SQL text
Status: fixed. Row: L17. Checks: none

## Who found it
The project's own manual listed it as a limit.

## How it showed
With `standard_conforming_strings` off, `'\\''; COMMIT; --'` committed with no settling.

## Cause
`SqlText` took a backslash in a string for an ordinary character.

## Fix
SQL that holds a backslash is read both ways. If only the second shows a control statement, the server is asked for the setting, and refuses the statement with 0A000 if it is off.

## Test
`BehindItsBackTest.aCommitBehindABackslashIsRefusedWhereThatIsAnEscape`, seen to fail before.

## Cost
Such SQL is scanned twice.

## What failed on the way
Nothing.
