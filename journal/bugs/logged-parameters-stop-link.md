# A server that logs errors' parameters had one large record stop a link
Status: fixed. Row: new. Checks: `move-logged-parameters-stop-link`

## Who found it
An independent tester (a model) of the fixes for memory.

## How it showed
With `log_parameter_max_length_on_error = 1024`, a record of 4 MB never arrived, and other writes got 504 under a healthy `status`. It came with the bound on what an agent holds.

## Cause
The error by which a statement asks for more room is believed only if it has no context, so that no function can forge it. That setting gives every error one.

## Fix
Agents' sessions set it to 0, which also keeps records' values out of errors.

## Test
`ManagedServerTest.noErrorQuotesOurParameters` failed without it.

## Cost
The server's log has no parameters of our failed statements.

## What failed on the way
Nothing.
