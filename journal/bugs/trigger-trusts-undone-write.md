# A routed write's trigger went by a write that was then undone
Status: partly fixed. Row: new. Checks: `core-trigger-trusts-undone-write` `move-batch-starved-by-refused-writes`

## Who found it
An independent tester (a model) of the core.

## How it showed
A trigger refused a second booking of a room. After a move's cutover one client deleted a booking, which the old store refused, while another booked the room. 174 of 200 rooms were booked twice.

## Cause
A routed write waited only for the unsettled writes of the records that it wrote. The trigger fires in neither the landing nor the undoing, so nothing judged it again.

## Fix
Wrapped SQL already waits before its commit for what it may have read. A routed write now does the same, by the same function, if any trigger of its tables names one of them or a view, has `EXECUTE`, or calls a function of the user's. It is tried again if a write of its link was undone meanwhile, and it shares no transaction with other clients' writes. Left: a deferred trigger of a batch that reads and writes no record runs after the last such wait.

## Test
`WholeTransactionTest.noTriggerGoesByAWriteThatIsUnsettled` failed without it. `aTriggerThatKeepsToItsRowWaitsForNoOtherWrite` guards against waiting where it is needless.

## Cost
From cutover until contract, such a write takes about one more round trip to the old store, and is not grouped. Any other write that is not a plain update of one row reads its tables' triggers from the catalog. Not measured.

## What failed on the way
At first any `FROM` counted as a query. A tester of the fix had a trigger with `extract(epoch FROM now())`, and two clients whose writes were undone every 50 ms: no batch of 300 was ever
served. That stays so under a trigger which does read records.
