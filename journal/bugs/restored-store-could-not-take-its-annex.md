# A group's restored old store could not take an amendment that had brought tables or sequences
Status: fixed. Found by an independent tester (a model), in `oper-restore-lacks-amended-sequence` and `oper-restore-stuck-on-two-new-tables`.

## How it showed
The old store was restored from before an `amend`, and the operator made the new tables again. It stayed closed:

- with `relation "public.invoice_numbers" does not exist`, if a sequence had come too;
- with "altered again since amend looked", if a later table was made at the same time. That `amend` was refused, since the store did not serve.

## Cause
An annex could make its sequences only in the new store. And a refit refused every change that its amendment did not cover.

## Fix
- An annex keeps the statements for each sequence that no column owns, and a restarted old store runs them once it has the tables (`LostSequences`).
- The refit of a group's old store leaves later tables out. If the store has restarted, it leaves later columns and rules out too. They stay changes, and the readmit fills them as it does before any `amend`.

## What failed on the way
New functions agree to the columns of every table that they see, so a later table that was then dropped counted as a lost column. Those facts are now taken out, also at an upgrade.
The sequence first came back with default options, since the design gives those by a statement of its own.

## Test
`NewcomerTablesTest.itMayBeGivenLaterMigrationsTogetherWithAnAmendedOne` and `GroupAmendTest.itOutlastsEitherDiskAndHasItsOwnLimitAgainOnceReleased`.

## What is left
An amendment that 0.5 made has no such statements, so its sequences must be made by hand.
