# Under another lc_messages, a PANIC at commit could be taken for a refusal
Status: fixed. Row: L17. Checks: none

## Who found it
An independent tester (a model), by reading.

## How it showed
It was not seen on a fleet. Given a Russian PANIC with SQLSTATE 53100, `Errors` said that the call had not taken effect, which a router answers with 503.

## Cause
It compared the severity with "PANIC". The server translates that field, and the driver does not give the untranslated one.

## Fix
After any fatal error the driver meets the end of the connection, and chains that to the first error. `Errors` looks for class 08 along the chain, which also covers a FATAL of any other code.

## Test
`ErrorsTest.aPanicLeavesTheOutcomeUnknownInAnyLanguage` failed without it. `RedactionTest.theDriverReportsTheEndOfTheConnectionAfterAFatalError` shows the chain on a real server.

## Cost
None.

## What failed on the way
Nothing.
