# An alias showed what it had hidden once its field's parent became `nested`
Status: fixed. Row: none. Checks: `client-alias-filter-under-nested`

## Who found it
An independent tester (a model).

## How it showed
A filter hid `access.level = secret`. A rebuild made `access` nested, and after the cutover the alias showed 10 documents where it had shown 3.

## Cause
`FieldMeanings` compared only the field's own parameters.

## Fix
A field's meaning includes each parent that is nested or not enabled, and the names of the fields that `copy_to` it. A difference gives `alias_does_not_fit`.
A key of a `flat_object` has no mapping, so its filter was not compared at all. It now counts as reading the whole object.

## Test
`AliasesTest.aFilterWhoseFieldWouldBeFilledOtherwiseIsRefused`, whose two cases failed without the fix, as did `aFilterOnAKeyOfAFlatObjectFollowsOnlyToAnother`.

## Cost
Those plans are refused until the alias or the mappings change.

## What failed on the way
Nothing.
