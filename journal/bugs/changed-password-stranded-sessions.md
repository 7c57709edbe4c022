# A session with an earlier password failed every request after cutover
Status: fixed

## Who found it
An independent tester (a model). It stayed open, got `57P03` after 15 s each time, and made 3,451 failed logins in 45 s.

## Cause
The gate tried the login of one session for each role, and the search for a store took a refused password for a closed store.

## Fix
The gate tries each password that the role's sessions hold. A session whose role is refused by the store that the routes name ends with `57P01`, also after a restart with no move.

## Test
`OrdinaryWorkTest.aSessionWhosePasswordHasChangedEndsAtAHandoffSoThatItsPoolReplacesIt`.
