# A move to another sort order only warned
Status: fixed, by a refusal.

## Who found it
It was a known issue.

## How it showed
If no key was text, `plan` passed a new store of another collation. After cutover `ORDER BY`, `<` and `min` of text gave other results. A new store that took a detached one's place was not even warned of.

## Cause
Only the order of keys, which the copy needs, was a refusal.

## Fix
`plan`, and `start` of a detached move, are refused if the two databases sort our sample of words differently. A new collation is a common reason for a move, so the new database can declare that any order will do.

## Test
`ReplacedStoreTest.anotherOrderMustBeDeclaredAlsoIfNoKeyIsText`, which failed without the fix. One case of `moves.yaml` now makes the declaration, and expects the same warning.

## Cost
One more refusal. The sample has each pair of ASCII characters, and the Latin, Greek and Cyrillic letters. Collations that differ only beyond it still get a warning.

## What failed on the way
Giving each moved column the old collation was rejected on paper: the new server may lack it, and expressions with no column would still differ.
