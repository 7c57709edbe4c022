# A swap changed more than `ALTER TABLE` would
Status: partly fixed. Checks: `field-swap-strands-stored-regclass`, `swap-reorders-cascades`, `field-function-fails-after-contract`, `swap-identity-sequence-made-anew`

## Who found it
Independent testers (models).

## How it showed
An audit trigger that looks `TG_RELID` up in a list fell silent. A `DELETE` whose cascades meet got `23503`. A function with a variable of the row type failed in open sessions. `nextval`, `currval` and `lastval` failed for an identity.

## Cause
Each goes by an object's number, and the name gets another.

## Fix
- The swap updates `regclass` and `oid` columns that hold the number of the table or of a view over it. `plan` tries that, and refuses a small list that it cannot update.
- PostgreSQL fires a table's keys in the order of their triggers' names. So a key that is made again gets its triggers' earlier name.
- Each procedural function whose text names the table is altered to what it is, which has every session compile it again.

## Test
`SwappedDependentsTest`.

## Cost
Each swap scans the tables that have such columns: those of up to 1 MB under its lock, and others afterwards. Their `UPDATE` triggers fire.

## Options that were not built
Making the younger keys again too would keep the order, but lock and scan further tables.

## What is left
An identity's sequence has [an entry of its own](identity-sequence-made-anew.md).
The order of keys is kept only where our role owns the table that they refer to.

## What a tester then found
The refusal also met an append-only audit log, as an independent tester (a model) showed. It now applies only where the `regclass` is in a unique key. Such a log keeps the earlier number.
