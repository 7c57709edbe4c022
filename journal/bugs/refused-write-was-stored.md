# A write that got 503 was in the tables afterwards
Status: open. Row: new. Checks: none

## Who found it
`bin/torture --seed 9761 --rate 800`, at 5c507706, on 12 cores of a busy machine. It ran once: 234,674 operations, 69 faults, and this one violation. The seed's earlier stall did not recur.

## How it showed
"P1 key 2907: at 'warm-up, in leave' the tables held other content, after the first content." The key is of the service extraction, whose applications use wrapped SQL behind a service route.
Its only request was a PUT. That was sent 0.3 s before a 9% canary was rolled back, and got 503 after 3.0 s, which says that nothing was done.

In those seconds one agent was cut off. The new store logged "this server is not open as the authority for the record", then "a write that it may have read has been undone", then a lock timeout.

## Cause
Not traced. It is not known whether the wrapper, the route or the checker is at fault, nor whether earlier commits have it.

## Fix
None.

## Test
None.
