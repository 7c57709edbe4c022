# Starting many links on few cores

**The problem.** `ReshardIT` moves three shards to five, which is 15 links, and requires that no request fails. On four cores of a shared machine it failed in 2 runs of 2,
as it had on `bf7bdb2`. All figures are from that machine, whose other cores were busy.

## What happens

For about ten seconds after `start`, the agents' one event loop falls seconds behind. The routers' reasons for their retries were "is not answering" and "did not answer
in 2500 ms", and hardly ever anything that an agent had said. No lock held the requests: the lanes were idle, and garbage collection took under 0.1 s a second.

Linux shares the cores by session, and each PostgreSQL backend is a session. So an agent got about 0.6 of a core, and its event loop shared that with the threads of seven
or eight links, which all installed, logged in and looked at once. The servers' processes went from about 80 to 220. Looks took 42% of an old server's processor time and 50% of a
new one's: about 11 ms at each end, and up to 140 ms for one statement. Slow looks ran nearly back to back, since the pause between them was fixed.

**Wrong guesses.** A link that is closed until its first readmit, the standstill while functions are replaced, and threads that are started from the event loop.

## What we tried

The short runs are the scenario's start alone. They were not alternated, and four of the first five had a profiler or extra logging on.

| | Failed requests in short runs, of 3,000 to 4,500 | In the whole scenario |
|---|---|---|
| As it was | 150, 415, 476, 501, 501 | Failed twice |
| Slow looks are spaced out | 3, with a longer rest than we kept | About 430, with writes among them |
| And an agent installs on one server at a time for each four of its cores | 8, 0 | 61, all reads |
| **And a read's last attempt waits until 8 s after its first, as a write does** | Not run | None, in one run |

**So requests are still slow there, for up to about 6 s, and one clean run is little.** On these four cores requests took 2 to 3 s even before `start`, while the JVMs were cold.

A look's rest is six times what the quicker of the last two took, from 0.2 to 1 s. It changes nothing below 33 ms, or for a look that orders or a step have asked for.

Not tried: a lower priority for background threads, which a JVM that is not root's cannot undo for the threads that they start; one look for all the links of a server,
which is the real cure for their cost; and taking a read's late answer from an attempt that the router has given up.

## Checks that gave up too soon

`RedefinitionTest` once had `amend` refused with `held_up` though no transaction of the test was open, and two move tests had an inspection's session ended. A check waited once
for a lock, for 200 or 500 ms, and the server ends its transaction after 3 idle seconds. We did not find which session held the lock. Longer limits would make writers queue
for longer, so a check now begins again instead, and has four tries.
