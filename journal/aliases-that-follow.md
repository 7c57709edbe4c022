# What is attached to an index

**Problem.** An adopted index had a second alias. After a rebuild and contract, that alias went on serving the old index, which was no longer
written. `plan` had only noted it.

| Option | Verdict |
|---|---|
| Refuse to adopt an index with other aliases | Most real indexes have some, and one can be added later. |
| Record the aliases in the plan, and move those | Misses the late ones, and undoes a team's later change to a filter. |
| **Read them from the cluster at each switch, and before a layout goes** | Chosen. It needs no stored state, and an old disk brings the aliases back together. |

Each move removes the alias with `must_exist` in the same step, so a late call fails, and revives nothing.

OpenSearch accepts a filter on a field that the index does not map, and then matches nothing, or everything under `must_not`. So the fields
that a filter names are compared with both mappings. Those inside a script or a query string are not seen.

A default search pipeline turned out to apply to our own scans, counts and deletes by query too, which now turn it off.

**The index's own name.** It cannot follow, unless we delete the team's index and put an alias in its place. Closing it loses nothing, and
turns a frozen answer into an error. That is done where the plan's `existing` shows that the team uses that name. An index that was adopted
through an alias stays open, as it always has.
