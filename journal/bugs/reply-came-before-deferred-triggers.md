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

Nothing. A deferred trigger on a table outside the dataset that writes back into the record still fires after the reply is read.
