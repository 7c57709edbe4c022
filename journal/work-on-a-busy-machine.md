# Work on a busy machine

**The problem.** Seeds 977438653 and 1002001656 of `bf7bdb2` had reported that work did not resume 90 s after the last fault, on 8 cores at a load average near 40.

We ran them on virtual machines of 8 cores, beside spinning processes, and sampled each thread's processor time, the agents' stacks and `pg_stat_activity`.
The machines share their hosts, and each figure is from a few runs.

## Where the time went

| Spinning processes | Cores left to the fleet | Runs of `bf7bdb2` that stalled |
|---|---|---|
| 3 | About 5 | 0 of 2 |
| 5 | 3.7 | 1 of 5 |
| 8 or 16 | 2.4 to 3.4 | In the runs that we let go on, nothing started. The harness ran out of open files in one. |

With 5, the agents had 18% of the fleet's time, OpenSearch 16%, the routers 15%, the harness 15%, the controllers 15% and PostgreSQL 19%. Java's compilers had 15%
in all. No thread spun. Linux shares the cores by session, so the harness got 0.6 of one, and its relays are the fleet's network. The agents' looks were nearly always
waiting for a reply. So the fleet was starved, but that was not all.

| Found | Evidence | Change |
|---|---|---|
| Torture counted from too early | One question can block across several faults. The one stall above came 74 s after its last fault, and later ones after 55 and 56 s. | It counts from the end of the last fault. The 90 s are unchanged. |
| Each repeat of a `start` began another rehearsal | They locked each other out, and the command was refused with `held_up` or unanswered for over a minute. | An agent inspects once for a command's id. |
| A lock took 7 to 12 tries, of 2 to 5 s each | The servers' logs. The application's transactions took up to 1.2 s, against a limit of 800 ms. | Patience follows what the holders and the try took. Only where tries take seconds may it reach 2.4 s. |
| A look that queued 3 s for a connection called the server unreachable | "Connection is not available", with no failed login. | Background work queues for 12 s. |
| Contract needs two looks in 3 s | It was refused with `not_seen` for 90 s. | It waits 4 s more if only the last look is missing. |

**Wrong guesses.** The throttle's floor plays no part, since torture turns the latency target off. Agents were seldom taken for dead. And our first sharing of
inspections made things worse: after a silent crash of a new store every repeat joined a rehearsal that hung, and nothing opened the connection that would have
broken it. A repeat now begins another after 15 s, then 30 s, and so on.

## Worse than before

With all but the last change, and the wider faults, runs stalled in 0 of 2 with no spinning process, 2 of 5 with 3, and 3 of 3 with 5. Two of those five also ran out of open files.
**That is worse than `bf7bdb2`.** A look now makes about twice the round trips. And a delivery that takes 2 s suspends a healthy store, again and again, while each
return takes 20 to 60 s on such a machine.

## Fewer round trips

Counted from the code, a look of an unchanged shard made 11 round trips, and one of a move's old store 22. They now make 4 and 6, since the questions go out together.
One or two would need the agent to remember which schemas a server has, which a restore can change at any time. The checks of replica identities and grants still run at
each look, inside one of those queries: the catalog's mark does not cover publications or roles. Every function that turns sequential scans off now turns parallel plans off too.

## A slow store

| Option | |
|---|---|
| Double the limit after each suspension | The second real pause of a quick store would cost writers 4 s, and the third 8 s. |
| Always scale the limit by how slow calls are | A hung store on a busy machine would hold writers up for long the first time. |
| Let a verification outlive a suspension | It changes a rule between the stores, and the catch-ups would still never end. |
| **After a suspension, 8 times an ordinary call, doubled by each further one, from 2 to 20 s** | Chosen. A call is a move's look or an index's delivery, and the fourth slowest of 32 counts, so a pause does not. At 20 ms the limit first moves with the fifth suspension in a row. |

The others were weighed on paper. An index also had to stay within 1 s of its shard for up to 30 s before it came back, which a slow one may never do. That is now half of the limit.

## Open files

The leave requests had no bound on their connections, and each takes six files in the harness: 128 a second for their 30 s would need 23,000. That is by arithmetic, since no
failed run listed its files. They now share 512 connections, and queue for them as the record API's clients do. The rate is the same.

## After those changes

No virtual machines could be had, so the runs beside 3 and 5 spinning processes have not been repeated, and **it is not known whether they now pass**. Seed 977438653 ran once for
5 minutes on four cores of a shared machine, at half the rate, with store tests and a build on the same cores for most of it. The fleet got about 3.3 cores. It was clean:
158,229 operations, 17 faults, 5 contracts and 5 suspensions.

## The last runs, of `9e05efb`

Of 35 fresh seeds on virtual machines, 34 were clean. A 36th, 7034, was stopped before it ended. In 7008 OpenSearch took 40 s to restart, the new layout was then
suspended once more with no fault in force, and its verification had not ended at 90 s. It was reported as at its rate limit, and not as stuck.

The two seeds ran four at once on one machine of 32 cores, at a load average of about 250, so this is not the rig of the figures above.

| | 3 spinning processes | 5 |
|---|---|---|
| 977438653 | Work resumed. One P4, below. | Clean |
| 1002001656 | Clean | Three migrations missed the 90 s. One new store was suspended, and three others "did not answer". |

**So a starved machine could still fail a run.** Healthy stores were still taken for dead ones there: see [what came next](slow-or-lost.md).

The P4 said that a rebuild was contracted with no verification since its cutover. **The checker was wrong.** The run's audit log has:

| Entry | |
|---|---|
| 506 | Round 2 passed |
| 507, 521 | The cutover, at epoch 28, and its report |
| 657, 716 | The new layout is suspended, and attached again. That raises the round, and no command did. |
| 736 | Round 3 passed |
| 761, 783, 790 | A shard is restored and readmitted. Contract is refused twice. |
| 793, 794, 801 | Round 3 passed again, the approval names it, and contract is accepted |

So round 3 began after the cutover was reported, as the gate demands. `ContractGates` counted only rounds that an operator asks for. Having torture always
give `verify` would have hidden this way through the gate, and counting any `verified` entry would have let a round pass that began before the cutover.
`UnaidedRound` requires the whole sequence instead.
