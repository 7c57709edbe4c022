# `amend` took from the serving store the rights that a restore had left out of the other
Status: fixed, by a refusal. Found by an independent tester (a model), in `oper-amend-spreads-restores-rights`.

## How it showed
Before cutover the new store was restored with `--no-owner` or `--no-acl`. `status` advised `amend`, which changed the owners or revoked the grants in the old store. The application got `permission denied`.

## Cause
`amend` carries a change from either store, and what a restore leaves out looks like a `REVOKE`.

## Fix
It refuses another owner, or a role's loss of all its rights on an object, that only a store which serves nothing has. The refusal gives the statement that undoes it.
Putting the rights back unasked was not built, since it would undo a `REVOKE` that was meant.

## Test
`OutsidersTest.aRightThatOnlyTheMirrorHasLostIsNotTakenFromTheAuthority`.

## Cost
Such a change must now be made in the store that serves.
