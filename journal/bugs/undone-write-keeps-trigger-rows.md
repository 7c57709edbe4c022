# An undone routed write kept what its trigger had written
Status: partly fixed. Row: none. Checks: `core-undone-write-keeps-trigger-rows` `record-undone-write-keeps-outbox` `wrapper-outbox-write-stalls-link` `record-undone-write-notifies`

## Who found it
Two independent testers (models), of the core and of the clients, at 8ff4ad2c.

## How it showed
A move's plan gives the moving table a trigger that writes a table of the new store's own. After cutover a `PUT` that the old store rejected got 422, and the trigger's row stayed.
One that met a lock in the old store was undone and sent again, so one 201 left several such rows. A wrapped write under a deferred trigger gets `23000`, and keeps its row too.

## Cause
An undoing puts back only the dataset's records. A transaction that has written other tables is marked, so that it is told of an unknown outcome. Routed writes were never marked, and the wrapper marks before deferred triggers fire.

## Fix
`post` marks a routed write whose triggers have changed more, and gives it a transaction of its own. It gets 504 if it is rejected, and it is not undone for a lock.

## Test
`WholeTransactionTest.norIsARoutedWriteWhoseTriggerWroteAnotherTable`, which got 422 before the fix. An older test of that class expected 422 for such a write, which was this wrong answer, and now expects 504.

## Cost
Where the tables have a trigger, each routed write after cutover reads the server's locks. Writes whose triggers write other tables share no transaction. Neither was measured.
A marked write that meets a lock in the old store holds up its link for as long as the lock lasts (`wrapper-outbox-write-stalls-link`). That held for wrapped SQL, and now holds for these writes too: a right answer comes before availability.

## What is left
The wrapped write under a deferred trigger (`record-undone-write-keeps-outbox`). The wrapper would have to fire such triggers before its last statement, which runs as our role and so may not. That was not tried.
A trigger's `pg_notify` is heard for a write that is then undone (`record-undone-write-notifies`). PostgreSQL shows neither a lock nor a count for a pending notification, so the transaction cannot tell.
The fix's tester (a model) saw two things in one run on a very busy machine, and confirmed neither. Two batches got 503 beside 18 lone writers. And beside rejected writes, 38 that got 200 had two or three
of the trigger's rows, perhaps because an undoing fires the trigger with the earlier values.
