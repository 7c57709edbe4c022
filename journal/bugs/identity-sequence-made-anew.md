# A swap made an identity's sequence anew
Status: fixed. Check: `swap-identity-sequence-made-anew`

## Who found it
An independent tester (a model).

## How it showed
At each cutover and rollback, a waiting `nextval` got `XX000`, and `currval` and `lastval` after an acknowledged insert got `55000`. `plan` refused another table that drew from the sequence.

## Cause
The swap dropped the identity and added it again. Sessions know a sequence by its number.

## Fix
The same sequence goes to the other table. PostgreSQL has no statement for that, but `CREATE TABLE` joins an identity to its sequence last, and by their names.
A check's literal is read before that, and its domain runs four renames, which lend those names to the real table and sequence. An empty table holds the sequence while the two change schemas.
It needs only the owner's rights. It rests on the order in `parse_utilcmd.c`, which the manual does not promise. On a server that differs, dropping the unused sequence fails, and the swap is undone.

## What failed
- `ALTER ... ADD GENERATED` with the same check. For a column that exists, it joins the two at once.
- On paper: `OWNED BY` is refused for an identity, and an update of `pg_depend` needs a superuser. Making it a serial at `start` would only move the errors there, and lose `ALWAYS`.

## Cost
About 60 small statements under the swap's lock for each identity, where there were 7. They were not timed. Event triggers see them.

## Test
`NameSwapTest.anIdentityKeepsItsSequence`.
