# Depositing a backlog

## The problem
Before cutover a transaction that no parcel could hold went in parts. If the old store died between two and was restored, the readmit gave it back only the parts that had landed.
Nobody had been told that it committed, but half of a month-end run is a wrong state all the same.

The attempt to keep smaller ones whole had also made large ones slow. Each round measured the transaction afresh, by reading up to 16 MB of it, to send 2 MB. One `UPDATE` of 1,000 records of
0.5 MB no longer arrived in 150 s (`stall-parcel-of-child-rows`). Two more ways to tear were silent: ties were followed through at most 100 transactions, and thinning forgot them.

## Options
Only the last was built. The others were ruled out on paper.

| Option | Why not, or its price |
|---|---|
| Land all parts in one transaction of the new store | It holds the link's lock and the rows for the whole landing. Every write of the link would wait that long. |
| Keep the earlier rows, and undo the parts after a restore | A write that went ahead has read the part, and was acknowledged. |
| Collect the parts round by round, with no snapshot | A later transaction is then in the parts that were read after it, and not in those before. That tears it instead. |
| Deposit, only as insurance, and send the parts again as before | It reads every record twice. |
| **Deposit, and land from the deposit** | The text is written once more in the new store. Those who wait for its records wait until it is deposited. |

## The design
`take` follows a record's ties for up to 2,000 entries and 4 MB. Past that it sends none of them, and says so. A thread beside the rounds then reads the whole outbox in one snapshot, which is
whole transactions by itself, and inserts the parcels as text in one transaction of the new store. That locks no record, and passes the fence at its end. Rounds go on with the other records meanwhile.

From that commit the new store holds those versions, so the model needs no new rule: a deposit is a landing whose rows come later. Whoever would look at the rows lands them first. A readmit and a catch-up
do so as their first step, and all else drains the outbox, whose entries are cleared only as parts land.

The old store notes the snapshot. A transaction that is visible in it ties nothing any more, so no round measures it again, and an awaited record goes ahead as before. The note counts only under the stamp
of its time, since a new store that is restored may have lost the deposit. Thinning notes that ties are unknown, so the next backlog is deposited whatever its transactions.

The check passes again, in 145 s for the whole of it on 7 shared cores, with its set-up, copy and verification.

One `UPDATE` of a group's million rows through the port took 41 s, and its `COMMIT` 111 s, in one run at a load of about 100 on 32 cores. Nothing failed.

## What is left
Other SQL on the port waited for those 111 s, since it may have read any of the rows. After cutover the bound of 20,000 records stands, because a seal is one value on its way through the router.

An amendment once threw a deposit away: see [bugs/amendment-dropped-a-deposit.md](bugs/amendment-dropped-a-deposit.md).

## Tests
`DepositTest`, and `CourierTest.aWaiterWhoseRecordAwaitsADepositHoldsUpNoLaterOne`.
