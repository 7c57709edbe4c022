# The port took an application's values for types' numbers
Status: fixed

## How it showed
A tester, which is a model, read `SELECT cents::text, pg_typeof(cents)::text` after a cutover, and got 16385 for the amount 17139. `pg_locks` showed an advisory key so too.
A binary `COPY` out and in stored another number in a `regtype` column. And a number that the port had just shown found nothing in `pg_depend`, `has_type_privilege`, or `format_type` over an array.

## Cause
A computed column was changed if it had the name of any word in an item that held a type's number. Every `oid` of a built-in view and every binary `regtype` was changed.
The last three questions were not scanned, or their unsure operands were dropped.

## Fix
`SelectLists` reads each statement's select list by a small grammar: a catalog's column, `pg_typeof` or a `regtype`, through casts, subqueries, arrays and a few functions that pass values on.
A column is changed by its place, and only if its whole item is such a number in every branch of a `UNION`. A name counts only for a subquery's column.
A later tester broke the first version: it skipped a first branch in brackets, so a `NULL` in the second proved the place. It also read no `CASE` or `string_agg`.
Built-in views and users' tables keep their values. `has_type_privilege` is answered, and the other two end the session, as other unsure numbers do.

## Cost
A number that is cast to an integer inside any other expression, such as a sum or a concatenation, is now the store's own.

## Tests
`TypeNumbersTest.soAreItsColumnsThatAreNamedLikeACatalogs`, `aStoredRegtypeKeepsItsNumberInBinaryForm`, `soDoesOneThatWouldFindNothing` and `aNumberFindsTheTypeOrTheTableByWhatItIsUsedFor`.
