# A key ran as a formula, or as a terminal's escape
Status: fixed. Row: S5. Checks: `guard-keys-stay-text`

## Who found it
An independent tester (a model) of the guards.

## How it showed
`misfits --csv` had the cell `=1+1`. `status` printed a key's escape sequence, and a forged line `next:`.

## Cause
The CLI printed keys and messages as they came.

## Fix
`Printable` spells control characters out in all text for people, and line breaks too in keys, blockers and notes. A CSV cell that begins like a formula, and is no number, gets a `'`. JSON stays exact.

## Test
`KeysAsTextTest`; all three failed without the fix.

## Cost
`\copy` loads such a key with its `'`.

## What failed on the way
Nothing.
