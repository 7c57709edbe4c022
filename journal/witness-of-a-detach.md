# Who knows whether a detached move was written

## The problem
Two checks pull apart. A disk from before a detach must be filled and serve unasked if nothing was written since (`loss-held-disk-not-refilled`), and must not if something was (`listed-old-disk-undoes-detached-writes`).
The only record of those writes is on the disk that was lost.

## The options
All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| Always hold, as 0.4 did | An outage where nothing is missing. |
| The first write waits for the controllers, or for the detached store | Exact, but a detach may wait for neither. |
| Routers and agents report what they acknowledge | Misses direct SQL, which a detach allows. |
| The store marks its first such write, and the link's agent watches the mark | Chosen. |

## The decision
The mark is a sequence, set at most once an epoch. The agent reads it every 25 ms, and speaks for a lost server only if it had an answer within the last second. No word means hold, so an agent that restarts, or is of 0.5, is safe.
The word travels with the report that shows the earlier disk, so the log has no new field.

## What it costs
- Each write of a detached or suspended link reads the fences once more, and each detached link is asked 40 times a second. Neither was timed.
- The agent misses a first write in the last 25 ms, or one made while it alone was cut off. `status` still shows `writes_may_be_lost` then.
- The detach is lifted for the whole move. A second server that goes back during that readmit is not held.

## What failed on the way
- A group of routed writes first set the mark before it had written anything, and the stores in memory only bounded it. The simulator's twins showed the difference, and both now mark real writes.
- The new call changed the simulator's schedules. Seed 36 then delivered a crashed agent's call to an emptied store, and the network let that refusal end the run, though it drops every other.
