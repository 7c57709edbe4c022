# A large batch can be kept in part after a restore of the old store
Status: open. Row: none. Checks: `core-batch-kept-in-part`

## Who found it
The tester of the core (a model), at 8ff4ad2c.

## How it showed
Before cutover, a batch of four records of 0.8 MB got 504 as the old server died. After its restore three had the batch's values and the fourth had not, against D7.

## Cause
The old store's outbox is cut into parcels by key, at 2 MB or 1,000 records, whatever the transaction. The readmit takes back what has landed.

## Fix
None was built, for lack of time. The old store would have to send whole transactions up to the size of a batch, as the new one does, and still cut bulk SQL, which has no bound.

## Test
The check, which is expected to fail.
