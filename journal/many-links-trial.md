# A trial of many links

This is the report of a trial on `b1912c30`, as it was written. It led to [a server's slots](a-servers-slots.md). Its code is in `many-links-trial-1.patch` to `-3.patch`, which apply to that commit with `git am`.
They are unlinted, no test suite or fault was run on them, and the first also has a trial of a faster copy. All but the slots are off unless `MOVE_TRIAL=owner,looks,calm=2,wave=2,joint` names them.

**No target was met.** A move from 64 shards to one server now reaches contract, but writes still wait seconds at its handoffs. At 16 links the longest wait fell from 2.5 s to 0.7.

Each figure is **one run**, with every process on six cores of a shared machine whose speed drifted. Trust gaps of over a third. No finished run lost a write or read a stale one.

## Figures

`many-links` moves 64,000 rows beside 100 writes and 100 reads a second. Half of the writes use the port. At 64 links the old servers and agents exhaust the six cores, so those waits are too long.

||16, today|16, `calm` and slots|16, all|64, today|64, all|
|---|---|---|---|---|---|
|Start, s|53|20|21|203|92|
|Its looks at the new server|2,423|315|100|4,922|259|
|Its CPU there, s|72|14|10|232|51|
|Most sessions there|132|104|59|375|160|
|Its idle cores|0.09|0.10|0.06|0.24|0.15|
|Cutover, rollback, cutover, s|5.9, 11, 4.6|5.2, 8.2, 3.2|5.0, 6.9, 4.3|37, over 70|27, 38, 16|
|Their longest waits, s|1.1, 2.5, 1.1|1.1, 1.8, 0.5|0.7, 0.4, 0.4|37|18, 9.5, 4.2|
|Verify; contract, s|2.7; 10|4.8; 12|4.0; 7.9|Stopped before|13; 35|
|Lock timeouts; lost commits|71; 0|68; 0|2; 0|330; 12 or more|75; 0|
|Failed requests|28|9|0|Over 33,000|574|

There were 4 agents, or 8 for 64 links. Another run of today's at 16, with the optimising compiler, failed 1,076 requests.

## Causes

**1. Looks grow with the square of the links.** They were 82 to 85% of the new server's statement time during `start`.

- One query of a look visits all of our relations, and each link adds 17 slot sequences. It took 18 ms at 16 links and 49 at 64; with shared slots, 3 and 6.
- Any link's new epoch or fence makes all links look.
- **A link that is not yet installed counts as out of reach.** So three deputies each take full looks at it, five times a second. That slows the install, and can take the link from its agent.

This probably explains contract's `not_seen`, which we did not reproduce.

**2. A seal locks every link's slots.** Reading a sequence locks it, so at 64 links a seal takes over 128 locks, and PostgreSQL has 16 fast ones. After that cutover, **90% of busy sessions were waiting for `LockManager`**, and the server never recovered. A routed seal took 367 ms; with all changes, 2 to 8.

**3. A late commit stops all links.** In the cutover, 58% of busy sessions were sealed and waiting for their landing. Those that wait too long are ended, and until the resolver has rolled one forward every link's seal fails. We counted 12 lost commits and 1,107 such failures.

**4. Each link takes the whole server's locks.** A rollback's close and a contract take the gate and the fence, wait for all sealed transactions, and send every port session through `enter` again. A cutover's open takes the carriers' lock.

**5. Sessions begin cold.** Warming one took about 50 to 90 ms, and each agent warms eight. Nothing warms the port's sessions, or the old store's landing.

So a handoff takes tens of seconds because it brings looks and cold sessions, which delay landings, which lose commits, which fail all seals, which bring retries and more looks.

## What was tried

- **Shared slots:** one pool for a server. A slot holds the xid and the link.
- **`calm`:** deputies only read the fences, and an agent's unasked looks share a budget. None comes for another link's epoch. With the slots, that gave all of `start`'s gain.
- **`owner`, `looks`:** one agent has a new server's links, with one look and one resolver's question for all.
- **`wave`, `joint`:** two links are handed over at a time, and steps that meet share a statement.

The last two together cut the sessions, lock timeouts and waits. With all of them, 4 shards to 7 (28 links) contracted with no failed request. Its handoffs' longest waits were 2.4, 0.9 and 1.0 s.

## What failed

- **Without the budget and the deputies' fix, `owner` did not help.** At 16 links `start` took 51 s, and `verify` 30. At 64 the work spread over four agents, and we stopped it.
- **Waves did not give 100 ms.** What remains at 64 links is the port's sealed transactions waiting for their landings: 70 to 75% of busy sessions. We did not trace that further. Suspect cold old sessions, and landings that share virtual threads with the links' loops.

## What to build, in order

The figures here are **estimates**.

1. **A link that awaits its install is in reach, and looks have a budget.** This is the smallest change, and halves `start`.
2. **Shared slots**, with an upgrade and the model. A seal then costs as with one link. Until then, warn above 16 links for a server.
3. **One look and one resolver for a server, and an owner at the end with more links.** Sessions fall from 1,959 to about 40 and the port's. Move ownership for the whole server, and install old shards side by side. For 64 to 128 today's owner is already right. For 4 to 7 keep it too, since an old shard is read once for its links: each new server then has four agents.
4. **Prepare a handoff, then make it once for a server.** Warm the landings and the port's spare sessions first. Then close all old shards side by side, drain, and open all links in one transaction. Rollback and contract take the gate once. That is about six round trips whatever the links: 30 to 60 ms on separate machines. Prove it there, since six cores cannot.
