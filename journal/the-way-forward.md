# Letting an approver give up the way back

**This is not in the product.** See [what was kept](work-that-never-landed.md).

## The problem
A model that tried 0.6 as a DBA would stopped the retired server for 10 s after cutover, and production stopped for 11.5 s. Had that server been lost, no command would have led on, although the
new store held every acknowledged write. A window could not be shortened either: the way round was `rollback --all` and a second copy.

## What was decided
Both are parts of the approval, so whatever voids an approval voids them, and the role and the rule against approving one's own plan come free.

**`--end-window`** stores the moment in the approval. One gate besides `window_open` rests on the window's length: plain SQL must have left the old layout alone for that long. Left as it was, it would have
made the flag useless for any split whose application had written the old tables on the day of the cutover. So agents are told, the horizon falls to its least, and the approval's text names such a write.

**`--without-old-store`** names the old shards that no link can look at. Contract gives up those that are still lost, and from then on their links are `LoneLink`s:

1. The link's look asks only the new store, and calls it not admitted until it serves alone.
2. So the controllers treat it as after a restart. They hold its disk against the last reported mark, and name its run in a readmit.
3. The agent notes in the new store that the old shard is given up, rolls back what is prepared, and runs the readmit's own steps with no other end.

That is one path for a new store that is open, one that has restarted, and one that a dying old server left half way through a readmit.

## Options
| Option | Why not |
|---|---|
| End the move at once, as `--leave-old-store` does | The ordinary shard's step takes the fence lock, which a prepared commit in doubt holds for ever. That also stops the links whose old shards are well. No mark is checked. |
| `contract` on the open store, and a readmit only after a restart | Two paths. It saves one round trip to the controllers, in an outage that has lasted minutes. |
| Use the old shard again if it returns during the contract | A commit that was dropped in one step comes back in the next, after a read has missed it. |
| Commit what is prepared | The old store may have refused it. No client hears of success before `COMMIT PREPARED`, so a rollback is always within what was said. |
| Go forward after a `rollback` that waits for the lost server | The old store may have opened just before it went. An open old store needs nobody's word for a read, so across a partition it would serve stale rows. So a plain rollback is refused once every old shard has been lost for 15 s. It could do nothing then but shut the way forward. |

## What the model found
`spec/forward.pml` came before the code's first run.

- The first design marked a store as having given up by setting its readmit's epoch ahead of its fences, and let searches by the old store go on "unless the new one is alone". A restart after contract clears `alone`
  for the length of a readmit, and an agent with earlier orders then searched without the writes since. The mark is now a column that nothing clears.
- Without that mark, a list under earlier orders can show a prepared commit that has just been rolled back, and an earlier readmit can bring half of it back. Both are mutants.
- The mark cannot be a change of the fences: a SERIALIZABLE transaction, which is the usual kind to be prepared, has locked those rows.

## What the fleets found
- **A commit that keeps its locks.** It gives way if it sees a step wait, and it looks every 50 ms. A step waits 25 ms, and then waits outside the queue. So one run in two stood until its time was up. The link now ends its lost commits itself, as a resolver would.
- **A new server that restarts while one old shard is gone** opens none of its links, so the others could neither report nor verify, and no approval could be given. Their old shards are now given up too. To waive their gates and contract
  them as usual would have dropped tables that nobody had verified since the cutover.
- **A server that hangs.** A look at it fails only at its socket's timeout, and until then the agent reports the last one. Now a look that is half a second late has the old server pinged, and a second with no answer counts as its loss.
  An approval then came 7 s after the server was frozen. A wrong guess on the way: two trials seemed to show the ping failing to notice, but their script had frozen only the postmaster, and the sessions were answering.

## What it assumes
Controllers that are restored from before the approval, while the new store is silent and the old one is back in the same run, would take a detach. Nothing that they can reach has a trace of the contract.
With the approval in the backup, they ask for `--old-store-lost-nothing`.
