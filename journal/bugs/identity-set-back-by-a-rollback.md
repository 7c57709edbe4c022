# A rollback set an identity's sequence back, or failed on its limits
Status: fixed. Checks: `app-identity-repeats-after-rollback` `app-identity-limit-bars-rollback`

## Who found it
An independent tester (a model), in the fix that [keeps an identity's sequence](identity-sequence-made-anew.md).

## How it showed
A sequence passed 2^31 after cutover, and another table took those numbers. A rollback and a second cutover gave them again. A `MAXVALUE` that only `bigint` holds barred both rollbacks.

## Cause
Cutover lifted the sequence's limit. The rollback lowered its value to narrow it again, and left its other limits alone.

## Fix
Cutover changes the type and keeps the limits, and contract lifts them, as it does a serial's. A rollback cuts limits to the old type, and never lowers the value.
If the user has lifted the limit and the sequence has passed it, the sequence stays wide.

| Other option | Why not |
|---|---|
| Keep the narrow type until contract | `SET MAXVALUE` would be refused, and a dump would restore it as `bigint` with no limit. |
| Never cap, and leave it wide | A dump gives it the column's type, so its `setval` fails at the restore. Refused inserts alone would lead there. |

## Cost
In the window, `setval` past the old type's end is refused until the limit is lifted. A limit that the old type cannot hold does not come back at the next cutover.

## Test
`NameSwapTest`: `anIdentityEndsWhereTheOldColumnDoesUntilContract`, `norDoesALimitThatOnlyTheNewTypeCanHold`, and `anIdentityThatHasPassedTheOldTypesEndDoesNotStopTheWayBack`, which now lifts the limit first and also requires the next number.
