# A merge's restored new store refused rows, and never caught up
Status: fixed

## Who found it
An independent tester (a model). After a merge's cutover the new store came back on an earlier disk. Rows that arrived before those they refer to became misfits, 4,540 of 10,001 in one run, and their link fell back to the old store.

## Cause
The foreign keys belong to the whole new shard, and a readmit to one link. The first link to catch up opened, so the store needed its keys, and the other link's landings could not drop them.

## Fix
A new store with such keys opens no link in a readmit while another is in doubt, as with sequences. Nor is it given the keys ahead of that.

## Cost
If the new store restarts while one of its old shards is down, its other links stay closed until that shard is back.

## Test
`LateKeysTest.aMergesRestartedNewStoreGoesWithoutThemUntilEveryLinkIsReconciled`.
