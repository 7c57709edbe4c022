# One controller of a new cluster never became ready
Status: open. Row: new. Checks: none

## Who found it
A reviewer of changed tests (a model), in a run of `SearchSuspensionIT` at a load average of about 250.

## How it showed
"controller-1 was not ready after 180 s". It had won term 2 of the first generation, and lost the lead after 1.8 s, before either follower had entry 0. It logged nothing more.
The other two's logs were gone. Twenty-four further starts did not repeat it.

It came twice more in `switchback up`, at a load average of 150 or more. One controller logged "received NOT_LEADER reply with term 3", and another that a leader's term 1 was below its own 2. The full logs were not kept.

## Cause
Not known.

## Fix
None.

## Test
None.
