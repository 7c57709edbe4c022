# A server's slots, and whom a commit in doubt holds up

## Problem
Two finds of an independent tester (a model), and [a trial](many-links-trial.md), had one root: we kept for each link what belongs to a server.

- **One old shard's outage stopped all of them.** A commit whose old shard dies in the middle of its landing stays in doubt until that shard is back. Its locks are gone, so since [an earlier bug](bugs/lost-commit-freed-another-links-locks.md) every seal on the
  new server failed meanwhile. With four shards cut over, every write of the other three failed. `status` named only the link that was down.
- **A seal read every link's slots,** and each read locks a sequence until the commit. The count of used slots never fell. After one burst at 16 links a lone commit held 317 locks for 62, and at 32 links the lock table filled.

## Who may pass a lost commit
The writer must not miss the lost one. That one wrote only its own link's records, but may have locked any row, and PostgreSQL keeps no list of row locks.

| Option | |
|---|---|
| Only its own link waits | 0.5's rule. Two doctors went off call at once. The model's `commit-own-link-only` shows it. |
| Go by the links that a session's name covers | A session for one part can still lock another's rows. It would have reopened that bug for such sessions. |
| Look for the lost id in `xmax` | The next locker overwrites it before any trigger runs, and a scan for our own locks grows with the table. |
| Have the resolver store the records again without committing | It would take their row and index locks exactly, but not the locks of rows that were only read. Only a living holder has the parcel. |
| **Judge both by the kinds of their locks** | Chosen. If neither locked more than it wrote, they would not have met. A routed write with no user's code reads only its own records, so it can follow any commit. |

The lost one's part is a bit in its slot. It comes from the look at `pg_locks` that each seal took already, so the usual path has no new statement. The writer's part runs only while another link has a lost commit.

Asking only the writer is not enough: the lost one locks the writer's row, the writer updates it as a mutex, and then reads the lost one's row plainly (`commit-any-lost-is-apart`).

The rule is coarse in two ways. A foreign key's check takes the same table lock as `FOR SHARE`. And under a unique rule that spans links, an update that was not heap-only counts as taking a value, since the writer cannot see its row's earlier version.

At first it missed a statement that locks a row and then declines to write it, on either side: `ON CONFLICT DO UPDATE ... WHERE false`, or a `BEFORE` trigger that returns null. Those take only a writer's lock on the table.
The counts of scans cannot tell them from a read, and a mark by our statement triggers would have cost every write. So the port tells the seal if its session has sent an upsert with a condition, by one more statement in the same packet,
and functions, rules and triggers are searched only beside a lost commit. A trigger passes if it is PL/pgSQL and returns nothing but its row, as the usual one for `updated_at` does (`SharedSlotsTest.aRowThatIsLockedAndThenNotWrittenCountsAsLocked`).

## Not losing it
That rule alone passed the tester's check, whose table has two columns. But an application that inserts rows with foreign keys would still have stopped, and every finer rule that we thought of opened a hole. PostgreSQL can tell exactly who
needs a transaction's rows, if the transaction is left open. And when only the old shard is down, its holder is alive to see to that.

| Who keeps it open | |
|---|---|
| The holder, with its client waiting | A `COMMIT` would hang for the whole outage, and an agent's lane with it. |
| A keeper thread in each router and agent | Each needs to take a session from its pool or its client, ask for the decision, and watch for steps. |
| `PREPARE TRANSACTION` | It needs a setting, refuses `NOTIFY`, and gives way to no step. |
| **The server: a last statement that sleeps** | Chosen. The holder sends `keep_locks` and hangs up. A backend notices that only when the statement ends, and the statement always ends in an error. |

To the resolver such a transaction is lost. It has the old store decide, and then waits for the slot's lock as it always did. The sleeper sees that wait and ends, so no signal was needed, and the rest is the usual roll forward.
A step's wait ends it in the same way, and the coarse rule takes over. The agent also had to keep its session speaking during a slow landing, or the server ended the transaction after 4 s, before any verdict.

It costs a connection for each commit in doubt, and holds up vacuum, hence its limit of 15 minutes. A client of the port hears `08007` 5 s later than on a server of one link. The simulator does not take this path.

## Shared slots
A slot now holds the id, the link and that bit. The trial's patch had no upgrade, and three gaps that we closed:

| Gap | Now |
|---|---|
| A lost commit's slot could be taken, once other links may seal | A seal passes over it, and does not lock it, or the resolver would wait. |
| The writers of one silent shard could fill the pool | Each link keeps its earlier share, 16 to 64, of at most 256. |
| One burst still raised the count for good | The resolver lowers it, under the count's lock and those of the slots that it gives up. |

The upgrade copies lost commits from 0.6's slots under the lock that replaces the functions. It leaves those sequences, since dropping one waits for every session that has read it.

The tester's checks, one run each on four busy cores: a lone commit at 16 links held 47 locks before the bursts and 48 after, and took 3.2 and 3.8 ms of processor. During one shard's outage the other three had 2,974 writes, and none failed.

## Looks
Three small changes from the trial's first step. None was timed, since the machine was busy.

- A link that awaits its install is in reach, so no deputy tries it. The trial made the deputies' question cheaper instead; not asking is simpler.
- Another link's new epoch brings no look.
- An agent's workers share 20 unasked looks a second. Each still looks every 2 s, since contract waits 3 s for one. The trial's five a second would have slowed fleets of a few links.

## Wrong guesses
`doctor` knew a new store by the name of a slot, and silently stopped checking `max_prepared_transactions`; a test caught it. And two of the model's new mutants took minutes breadth first, since their violation is judged only at the end.
