# Some forms of an alias's filter hid the fields that it reads
Status: fixed. Row: new. Checks: `client-alias-filter-forms-unread`

## Who found it
An independent tester (a model) of the clients.

## How it showed
A rebuild changed a field's type. Four aliases that hid secret documents followed the cutover, and showed 10 where they had shown 3.

## Cause
`AliasFit` missed a bare word beside a `field:` term in a query string, a wildcard field in one, `fields` as a string, a `wrapper`, `common`, and a name that begins with a digit.

## Fix
It reads those. What is left of a query string without its `field:` terms and operators counts as searching every field, and so does a `wrapper` that is not JSON.

## Test
Four more cases of `AliasesTest.aFilterWhoseFieldWouldMeanSomethingElseIsRefused`. No test has `common` or the digit.

## Cost
More rebuilds are refused with `alias_does_not_fit`, also for a query string whose groups are nested.

## What failed on the way
Nothing. The forms are still a list, so a plugin's query is not read.
