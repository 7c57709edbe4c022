# A restarted agent suspended an index that was well

`SearchSwitchIT` kills an agent in the middle of a switch, starts it again, and searches. On a busy machine that search got `503 suspended` in two whole runs of the tests.

The first guess was the test's other case, a thawed agent that counts its own pause as the cluster's silence. Reading showed that `Vitals` leaves such time out.
So we ran the test on four cores beside eight busy loops, and logged each call that was overdue. In four of five restarts, the new agent's first write and first look waited
2.4 to 3.3 s, and in two the search failed. The agent had had 15 to 21 answers to its pings of the shard, and none from the cluster. No other process ever found the cluster silent.
One of five thaws failed too, at a load of 100, with a search that took over 7 s. That was not traced.

`Vitals` discounts a slow process by how late the shard's pings are. But by then the code that talks to PostgreSQL is loaded and connected, and the HTTP client is not:
the first call builds it, and every other call waits for that. So the agent's own start counted as the cluster's silence.

| Option | Verdict |
|---|---|
| Build the client when the orders arrive | Not tried. It leaves the first request's class loading, and a bad file of certificates would then fail all orders. |
| Count no silence before the first answer | A store that hangs while an agent restarts would never be suspended while nobody writes. |
| Give the first answer 10 s | Taken. A store that refuses is still lost after 2 s, and one that holds a write after the 4 s that a writer waits. |
