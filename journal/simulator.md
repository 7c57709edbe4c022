# Simulating the production agent

**Problem.** The tests on real fleets meet a few schedules a minute, and never the same one twice. The Spin model meets all of them, but
of a model. We wanted the agent's own code under many schedules, each of which can be replayed.

The options were weighed on paper. Only those marked built were built.

| Question | Option | Outcome |
|---|---|---|
| The agent's threads | Rewrite the agent as a state machine with no I/O | It would replace blocking code that reads in the protocol's order. |
| | Pass a clock, an executor and locks to every class | One forgotten `synchronized` breaks replay without a word. |
| | Rewrite its bytecode as it loads, and pass one baton among virtual threads | Built. The product has no seam for it. A call that could wait outside the scheduler fails the run and names itself. |
| The stores | PostgreSQL for every run | Built, as `--stores postgres`. Too slow for the search: a move on twin stores took 58 s on a busy machine, and a run in memory 0.1 s. |
| | Stores in memory alone | They would drift from the SQL, and a mutant of them would prove nothing. |
| | Both, with every answer compared | Built. Memory finds a seed, and PostgreSQL confirms it. |
| Mutants | A switch in the product | A switch that weakens a rule must not ship. |
| | A text edit to a scratch copy | Built. A test fails when an edit no longer applies. |

A fiber keeps the baton until it waits. So the simulator does not see a race between two statements with no wait between them.

## What it found

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| A dataset closed for good at contract | 1 of 6,000 seeds never served again. No disk was old. | Both stores restarted as contract began, with an unsettled write that the old store rejects. The readmit waited for the old store to take it back, and advised a rollback, which contract forbids. | At contract the write stays in the new store. Nobody had been told that it failed. |
| A contract never ended | 1 seed of several thousand served traffic, but stayed in its last phase. | The old store restarted, a readmit was ordered, and then the earlier contract step arrived. The new store, now alone, named no run of the old one, so the agent took the readmit to be for other servers. | The agent carries out that readmit. |
| A record was never copied | 1 of 5,000 seeds: verification found a difference that nobody had made. | The survey took the last key while a delete of a later one was unsettled. A restore of the old store took the delete back, and the record lay past the last range. | The outbox is settled between the survey and the division. |
| A repair deleted good records | With the fix taken out, its scenario fails. | A repair from the new store read a chunk after that store was restored to before its copy, and took the missing records as deleted. | A repair checks that no readmit has begun since its range was read. |
| Verification went ahead of the copy | See the mutant `verify-copied`. | A restore took the copy back under a round, which then compared ranges that had not been copied again. | A range is verified only once it is copied. |

The first four, and the contract on stale facts below, are scenarios in `FoundSchedulesTest`.

## Where the simulator was wrong

- **It restored the only copy.** 26 of the first 5,000 seeds failed, and 24 of them went away with one change. A backup of the old store counted once the
  mirror was *ordered*, so a restore could take back writes from before it was *attached*, which had one copy by design. The simulator
  now asks the store. We traced one of the 24, and reran all.
- **It asked for progress past a stated limit.** A new store that is restored to before the end of its copy stays closed after contract.
  The check now allows that, but only when the store itself says that its copy is unfinished. In the seed that showed it, the restore came
  1.6 s *before* contract, while every agent was silent, so the gate passed on the last facts that it had. No record was lost, since the old
  store is not dropped. The leader had waited for fresh looks, but went on without them. A move's contract is now refused unless every link has been
  looked at since the command came. No gate can see a restore that comes after it, and `status` then asks for a later disk; it used to advise a rollback, which contract forbids.
- **It took two harmless things for faults.** A misfit from a write that its client had given up on arrived after the last rewrite; the
  client now rewrites whenever `status` lists misfits. And a round that a detach overtook found differences, in a layout that is never read again.
- **The stores in memory had drifted.** They did not say that a shard still holds a move. The twin stores showed it.
- **A mutant can be caught for the wrong reason.** `split-copy` first failed a test that only looked for the guard's text, `log-reads` failed in
  a test's setup, and `gate-cutover` crashed the checker. `bin/mutants` prints each test's failure so that it can be read, and counts a simulator's run only if it names a promise.
