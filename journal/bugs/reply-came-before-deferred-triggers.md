# A write's reply was read before the deferred triggers had run

Status: fixed. Checks: `core-reply-before-deferred-trigger`

## Who found it

An independent tester (a model) of the core.

## How it showed

A deferred trigger kept an order's total. The PATCH answered with the total and the ETag from before it, so a lone client's next `If-Match` got 412.

## Cause

The record was read back inside the call, and such triggers fire at the commit after it.

## Fix

A write fires the deferred constraint triggers of the dataset's tables by name, before it reads the record back, and defers them again. Each write of a group does so for itself. A batch does so once, at its end,
and reads the last result for each key again. Deferred keys and our own triggers still wait for the commit.

## Test

`RoutedEffectsTest.theReplyShowsWhatADeferredTriggerWrote`, which failed before the fix.

## Cost

Two `SET CONSTRAINTS` for each write, only where there are such triggers. Not measured.

## What failed on the way

The first fix fired only those of the dataset's tables, so one on another table wrote the record after its reply (`theReplyShowsWhatAnotherTablesDeferredTriggerWrote`, which failed on it). Now all in the
database are fired. No plan depends on those tables, so each write on tables with triggers scans `pg_constraint` once; that is not measured. One that shares its name with a constraint which cannot be deferred is left for the commit.
