# A draft was refused beside a check that is NOT ENFORCED
Status: fixed

## Who found it
An independent tester (a model), on PostgreSQL 18.

## How it showed
`plan --alter` said that the statement drops the check, which it did not name.

## Cause
The draft leaves out any check that the catalog calls unvalidated, for the swap to add. The comparison of the two tables knew those only by the words `NOT VALID`, which such a check does not print.

## Fix
That comparison, and the way back's, know both forms. It costs nothing.

## Test
`DraftsTest.aCheckThatIsNotEnforcedGoesWithTheName`, on 18.
