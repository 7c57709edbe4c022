# amend took the new store's own type or rule for the one that it was to carry
Status: fixed. Row: new. Checks: `operator-amend-takes-strangers-domain` `operator-amend-renames-strangers-enum` `operator-amend-rule-by-name-alone`

## Who found it
An independent tester (a model) of the operator's tools.

## How it showed
A column of a new domain got the other store's domain of that name, with fewer decimals: 17.3456 passed every gate and read 17.35 after contract. With an enum, `amend` renamed the values of the other store's, so an unrelated table's "paid" read "rejected". A unique index was taken to be there because a plain one had its default name, and was lost at contract.

## Cause
Only functions were compared with a namesake. Types and rules were known by name alone.

## Fix
The rehearsal on each shard compares a new type with its namesake: its shape, and a domain's checks, default and NOT NULL. A new rule is compared with the new store's rule of that name. An equal one is used, and any other is refused before the amendment is committed.
Verification missed the rounded value because a drill compares a record after the new store has cast it to its own types. That is unchanged, and is harmless while both stores' types are the same.

## Test
`AmendedNamesakesTest`. Its eight refusals were seen to fail before.

## Cost
Two new refusals. A rule that is made in the new store between `amend` and its build is still known by name alone.

## What failed on the way
Nothing.
