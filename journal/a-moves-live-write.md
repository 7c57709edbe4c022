# Making a write in a move cheaper

## Problem
After cutover a lone routed write cost 10 to 14 plain `UPDATE`s of the servers' CPU. pgbench's TPC-B, with its whole database in a move, ran 464 transactions a second through the port against 15,606
direct (scale 50, 32 clients, one run on a quiet 32-core machine).

Unless a figure says otherwise it is one run on 7 shared cores at a load of 30 to 90, where everything takes three or four times as long. Those figures rank causes and little more.

## The roofline
A write in a move stores a row twice, and beside it a version in each store, an entry or a decision, and a journal row in each. That is seven rows and two commits, so about 4 plain `UPDATE`s.
Before cutover one courier reads, stores and reads back every row of its link, one after another. At some 25 µs for that, TPC-B's four rows allow about 10,000 a second.
And its `SELECT` waits for a round as its commit does, so 32 clients get 32 transactions in three rounds.

## What each change gave

| Found | Change | By itself |
|---|---|---|
| The local fleet tells a router that it has 2 processors, and the port took half of that: one thread. With no move at all, TPC-B ran at 2,892. | Eight threads, which start on need | From 19% of direct on the quiet machine to 38% on the busy one, which do not compare well |
| A group put each statement together and planned it at each use. Of one transaction after cutover, reading rows took 7.4 ms, storing them 2.1, and the triggers 1.8. | Each table's statements are branches of one function. Tables whose keys have the same shape share a trigger function. | 1.4, 0.6 and 0.5 ms |
| Each step of a landing looked in the catalog for keys from other tables | Once for a landing, and again only if there are any | 5 calls became 1; they had taken 0.4 ms |
| A statement's step was inserted, read and updated | One insert | 0.78 to 0.35 ms |
| The first write after cutover read `pg_locks` to see that it held the gate | The port says so in a setting | 0.26 ms alone, 1.7 with 32 clients |
| After cutover a lone write was packed and landed as a set | It packs itself with no statement, and lands as one does before cutover | `bench cost`: 10.4 to 9.1, while before cutover went from 7.5 to 7.2 with no change |
| Three calls to an agent could be under way, so with 32 sessions most missed a round | Eight | Not timed by itself |
| A trace of a lone `UPDATE` through the port showed 2 ms each way between router and agent, by HTTP/2 | The port has a channel too | 12.2 to 9.7 ms before cutover; after it 10.5 against 9.1 to 10.4, which is within the noise |
| Each look for orphans found each slot by its name | The planner does that once | Not timed by itself |
| The seal's functions were cold at cutover, and the old store's basis was asked on a session without its plans | Warmed; asked on a session of the looks | Not timed |
| Contract held the new store's writers while it shut out the old store's readers, which took 61 of their 93 ms | That comes first | Landings still wait for those 61 ms |

The group's changes together took the servers' CPU for a transaction with 32 clients from 11.8 to 7.3 ms before cutover, and from 35 to 14 after it.

## Plans for a group's tables

| Option | |
|---|---|
| Functions for each table | A start would make thousands, and a session that had written 200 tables kept 48 MB. |
| `PREPARE` from inside a function | They would show in the application's session, go with its `DEALLOCATE ALL`, and cannot see a trigger's rows. |
| **One function with a branch for each table** | Chosen, and the only one built. A branch is planned when it is first taken, so a session bounds its memory by taking only those of the first 64 tables that it meets. |

The branches are made by the functions that make the other statements, so each is still written once. The new store now takes a parcel table by table, and in one statement only if a rule objects.

## A distant store
With the new store 30 ms away and 100 writes a second, the median write waited for so many round trips. It needs 1 before cutover, and 2 after.

| | Before cutover | After |
|---|---|---|
| At first | 2.2 | 3.5 |
| Own parcels land beside the rounds; nulls are sent with a type | 1.4 | 3.0 |
| Up to eight lanes in the place of three | 1.4 | 2.3 |

The nulls were a surprise. The driver has the server describe a statement that has a parameter of no type. It then knows that the result has no bound, and syncs before that statement ever
after, for fear of a deadlock. That is from memory of its source; we saw only the gain. More lanes for every store were not built: near one they would open cold sessions after each stall,
and make groups smaller. So both changes wait until 16 of the shortest calls in a row have taken 10 ms.

## Where it stands
The targets are missed. A last `bench cost`, at a load over 100, gave 7.9 before cutover and 9.7 after, against 7 and 8. `bench tpcb` at scale 10, at a load of up to 200, gave 6% of direct before cutover
and 4% after, against 30%. Neither has been run on a quiet machine since these changes.

## Mistakes
- The short landing wrote the version by itself, and so passed over the step that tells an index of a counter which is used again. `SearchMoveIT` then missed an acknowledged write. It now declines such a record.
- A router remembered a link's last failed settle until one succeeded, even into another move, and so refused a write that should have waited for a suspension. That was older than these changes,
  and `SuspensionIT` met it on a shared fleet. A failure now counts only at its epoch.

## Left, and why
- **The longest wait in a move is still over 100 ms**: 148 at cutover, 80 at rollback and 143 at contract, with no failed request, in one run of 100,000 records on a quiet machine before the warming above.
  The servers' logs of a smaller run show no one slow statement at cutover. Each session plans its first write, seal and landing for 10 to 30 ms, one after another. Four handoffs of the port on the busy machine took 29 to 97 ms.
- **The courier is one line.** To pass that, a transaction of the port's would have to bring its own parcel and land beside the others. That needs a new rule for transactions that share a row, and a model of it. It is not built.
- The courier measures its records and then reads them again, and each seal of SQL reads `pg_locks`.
- A lone write after cutover, in µs: the landing 856, the write 764, the seal 324, the look for orphans 188, and the rest of its transaction 243. No one statement stands out any more.
