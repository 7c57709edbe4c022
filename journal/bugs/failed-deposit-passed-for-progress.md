# A readmit waited for the port's readers, who waited for it
Status: fixed. Found by an independent tester (a model), in `commit-readmit-waits-for-its-own-readers`.

## How it showed
The new store crashed while a transaction of 6,000 rows was on its way. It was back after 3 s, and nothing had been written a minute later.

## Cause
Each round asked the new store for a deposited part, found none, and took that answer for progress. The deposit itself failed on another thread, outside the round's account of outages.
So clients were told to wait for a backlog, for up to ten minutes, and held the gate that the readmit needs.

## Fix
Landing a part and pressing for a deposit are one delivery. It fails from a deposit's failure until one succeeds, so readers hear that the store is down, `status` says why, and `when_down: suspend` sees an outage.

## Test
`CourierTest.aRefusedDepositIsAnOutageAndNoProgress`, which failed without the fix.

## Cost
After one failed deposit, writes are refused until the next has been made, where they used to wait for it.
