# The wrapper took the end of a function's body for a commit
Status: fixed. Row: new. Checks: `client-wrapper-refuses-atomic-body`

## Who found it
An independent tester (a model) of the clients.

## How it showed
`CREATE FUNCTION ... BEGIN ATOMIC ...; END` got `0A000`.

## Cause
`SqlText` split the text at the body's semicolon, and `END` then began a statement.

## Fix
In a statement that makes a routine, no semicolon between `BEGIN ATOMIC` and its `END` splits.

## Test
`LikeTheDriverTest.aFunctionMayHaveAnAtomicBody`, which failed without the fix. An `END` after the body is still refused.

## Cost
None.

## What failed on the way
Nothing.
