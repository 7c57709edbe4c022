# A move's `rollback --all` failed writers whose snapshot was from before it
Status: fixed for the port's transactions of up to half a second

## Who found it
An independent tester (a model), with no fault: 5 of 8 writers at REPEATABLE READ, each with a row of its own.

## How it showed
`40001` at the transaction's first write, in `enter_slices`.

## Cause
Once the move has ended, `raise_fences` gives its fences the ordinary shard's epoch. It was the only change of a fence that did not take the port's gate, so it waited for nobody who had yet to write.

## Fix
It waits for the gate for half a second, or for the step's patience if that is more, and then goes on in any case.

| Option | Fault |
|---|---|
| Wait for the gate as other steps do | Routed calls already have the new epoch, so one idle reader would stop the record API. |
| Note the move's end in a sequence, and have writers skip their check | Controllers that are restored to before the end could attach the move again, and a write would have one copy. |

## Test
`GateTest.soDoesItsEndForOneThatWouldFindThemChanged`.

## Cost
Beside a long transaction, requests stand still for half a second more at a move's end.
