# A drafted plan gave other values or rights than its statement

Status: fixed. Row: L12. Checks: `user-draft-comment-hides-using` `user-draft-skips-update` `write-draft-drops-clauses` `dba-retype-loosens-access`

## Who found it

The first two come from real work and public bug reports. Independent testers (models) of the write path and of a DBA's work found the others.

## How it showed

`TYPE numeric(12, 2) -- whole units, not cents` with `USING price / 100.0` on the next line was drafted, verified and contracted, and every price was 100 times too
high. So too with an `UPDATE` after the `ALTER`. `ENABLE ROW LEVEL SECURITY`, `SET GENERATED ALWAYS`, `RESTART` and `REVOKE` were accepted and had no effect, and the
owner got back a TRUNCATE that it had given up.

## Cause

The statements only run on an empty twin, and a regular expression looked for `USING`. The comma in the comment ended its match. What was not recognised was
let through. Contract then gives the twin the old table's row security, identity and grants, and passed over the owner's own.

## Fix

- `DraftedSql` reads the statements word by word, without comments, and takes only the kinds of statement and clause whose effect is known to last. It also refuses
  a column that is retyped twice and a `SET` after an `ALTER`. `Drafter` refuses a column that is dropped and added again, and `DROP CONSTRAINT IF EXISTS` of a foreign key.
- For a written plan, `OverwrittenTraits` compares the table that `create` made with the old one. It runs the plan's GRANTs and REVOKEs again on top of the old
  table's rights, since a REVOKE on a fresh table leaves no trace. A plan that only repeats them passes.
- Contract ends by taking from the owner what it had given up, on the table, its views and its identities' sequences.

## Test

`ReplacementTest`: 15 new lines of `refusals.yaml`, `aRightThatTheOwnerGaveUpStaysGivenUp` and `commentsInADraftChangeNothing`. All failed before the fix.

## Cost

New refusals, before anything is changed. Some refused clauses, such as `SET STATISTICS`, used to work where the old table had no setting of its own.

## What failed on the way

The check of a written plan was first made where the twin is given the old table's rights. In `plan` that old table is a bare copy, so a plan that repeated a real grant
was refused and one that revoked it passed. It now compares with the real table. A written plan's `DISABLE ROW LEVEL SECURITY`, a `COMMENT` that differs from the old
one, and a REVOKE inside a `DO` block are still overridden without a word.
