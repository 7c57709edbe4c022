# Values were parsed in our types and settings, and not as plain SQL would

Status: fixed. Row: R4. Checks: `write-not-null-domain` `write-domain-check-zone` `write-trigger-date-style` `write-patch-null-in-composite`
`write-hstore-round-trip` `core-record-not-taken-back`

## Who found it

Independent testers (models) of the write path and of the core.

## How it showed

- With a NOT NULL domain, a PUT that created a record and a write that changed nothing got 422.
- A domain's check on the hour refused 16:00 in New York and took 05:00. A trigger read `03/04/25` as a day in 2003.
- A PATCH with `null` for a composite's member was answered 200 and left the member.
- A record with an `hstore` could not be PUT back. One with JSON's null in a root column was refused or came back with SQL's.

## Cause

Our record and row types had the user's domains, so their checks ran on empty variables and in UTC. Of the pinned settings only the zone was given back to the user's code.
`jsonb_populate_record` was taken for the inverse of `to_json`, which it is not for composites, `hstore`, JSON nulls and array bounds.

## Fix

- Our types have the type under each domain, with its length, so only the table checks. A record's text is the same, so running moves are not affected. A table with a domain is not
  plain: setting an unchanged column would run its check again.
- Wherever the zone is given back, so are `DateStyle`, `IntervalStyle` and `bytea_output` (own_zone.sql).
- requested.sql clears a composite before it populates it, turns an `hstore`'s object into its text, and keeps a root field that is sent back as it was shown.

## Test

`RoutedValuesTest`. Eleven of its twelve cases failed before the fix; the other guards a retype of tables with domains.

## Cost

Not measured. Tables with domains lose the short path for one row and shared statements in a group. A PUT that sends a JSON null, an array or a composite reads the record first.
Each storing sets `DateStyle` twice.

## What failed on the way

Once tables with domains set only the columns that differ, `ValuesTest` showed that the comparison could not see a changed declaration in an `xml[]`. Setting every column had hidden that.
It now compares such a column as `text[]`.

Writing the functions for 400 columns on a loaded machine outlasted the 3 s for which a step's transaction may be silent. The agent now sends a statement between the larger parts.

An array of a domain was still checked in UTC (`RoutedValuesTest.soDoesThatOfADomainInAnArray`). Our types now have an array of the type under it. Still checked in UTC: a domain inside a composite. The server checks it while it reads the composite, and reading in the user's zone would change what a time with no offset means. It needs a twin of each such composite, which was not built. An `hstore` inside a composite still cannot be written.
