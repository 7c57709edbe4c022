# A trigger's message put values in logs and in status
Status: fixed. Row: S6. Checks: `guard-trigger-named-like-ours`

## Who found it
The project's own documents.

## How it showed
`RAISE insufficient_privilege USING MESSAGE = NEW.name` put the name in an exception that agents log. `RAISE check_violation` on a new table put it in a misfit's reason, which `status` shows.

## Cause
`Errors` cut a user's message only for the classes that count as a rejected record. The SQL that words a misfit's reason trusted all of class 23. Both told whose function it was by the English words of the context.

## Fix
`Errors.translate` first replaces any error that a user's function raised with one that has only its code, and keeps the words for the writer. One SQL expression, `raised_by_user`, does the same for mirrors, landings and index documents. Both look for `PL/`, which the server's German, Japanese, Russian and Chinese contexts keep.

## Test
Two more statements in `RedactionTest`, its `aMisfitsReasonHoldsNothingThatAFunctionRaised`, and `ErrorsTest.aUsersFunctionIsToldFromOursInAnyLanguage`, whose contexts are those of a real server. All failed without the fix. `TroubleIT` and `StoreOutageIT` act a full disk by a trigger's `RAISE`, and now expect its SQLSTATE in `status`, where they expected its words. No fleet was run under another language.

## Cost
A misfit's reason no longer has a trigger's own words; the `misfits` table in the database still does. In another language, an error inside a function in the language SQL is still not told from ours.

## What failed on the way
The whole suite found two slips. One handler of the mirror lacked the context, and `require_shard`, which is in the state's schema, was taken for a user's function.
A tester of the fix then had `check_switchback_rollout` taken for ours, so that its refusal got 503. Only the name of one of our schemas, with its dot, counts now.
