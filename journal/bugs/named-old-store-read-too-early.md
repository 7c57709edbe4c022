# A session that named the old store read a restored disk, and read ahead of the new store
Status: fixed. Found by an independent tester (a model), in `commit-named-store-reads-old-disk` and `commit-named-store-reads-ahead`.

## How it showed
Through `d.main`, a total that had been acknowledged as 2,000 read 0, 500 and 1,000 during a readmit. After cutover it showed writes that the next read through `d` lacked, 251 times in 15 s.

## Cause
Such a session enters the old store whether or not that is open, and then waited only for its outbox. Neither a restored disk nor a landed commit shows there.

## Fix
- The store names no closed link to the port while any link is in doubt, so the session waits as others do.
- If the transaction has scanned a table that the store mirrors, the answer waits until the new store's sealed transactions have ended, as a list does. Reads of tables that stay do not wait.

Both are in the store and the agent, so they hold for 0.5's routers too.

## Test
`NamedStoreTest`. Both cases failed without the fix.

## Cost
After cutover, such a read of the moved tables takes a call to an agent, which asks both stores. Not measured.
With the new server paused, an independent tester (a model) saw the first such read get `40001` after 8 s, and later ones take 3.3 s. They took 0.1 s before. A paused server may yet show less, so that wait stays.

## In 0.7
[Such a read is refused, unless the old store proves that it is not ahead](../running-it-once.md#a-named-old-store). Until then, if the new store could not be reached, the read was answered. That is right if the server is down, since it serves nothing until it has all that the old store has. If it is only cut off from the agents, a commit that has landed
may still be missing there until its holder goes on. Refusing would stop these reads in every outage of the new store.
