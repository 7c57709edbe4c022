# An UPDATE in pieces was taken for a setting
Status: fixed

## Who found it
An independent tester (a model). A refused commit got `57P01` in place of `23503`, because a trigger had `EXECUTE 'UPDATE ' || t || ' SET n = ...'`.

## Cause
It came with [an earlier fix](session-went-on-as-another-tenant.md). Each string was read alone, so the second looked like a `SET`.

## Fix
A string that is joined to an unfinished `UPDATE` or `ALTER` goes on with it. A semicolon or another `EXECUTE` ends that. The server is still asked about the name.
Where a function does make settings, the session still ends with `57P01`, and is not told the refusal's own code.

## Test
`SameSessionTest.whenItsServerIsLostBesideATrigger`, which rests on the same judgement of a trigger.
