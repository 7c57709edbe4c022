# Shortening the manual

**The problem.** The users' pages held 57,600 words by `wc -w`, against a goal of 30,000. Many began with a mechanism, and packed several cases into one table cell.

| Option | Result |
|---|---|
| Move pages about, and put the design under `internals/` | Tried first: 65,000 words became 57,600, and read no better. |
| Rewrite each page with the task first, and say each thing once | Taken: about 41,100. About 1,100 words of mechanism and tests went to `internals/`. |
| Drop the limits and the rare recoveries, or call them internals | Not taken. Nothing else tells an operator of them in time. |

**What went.** Lists that the product prints itself with a way on: `doctor`'s checks, and the codes with which a plan is refused. Second and third accounts of blockers,
of schema changes and of outages. The tests' names, which `SupportedTableTest` now reads from a file of its own and holds to the page's rows.

**What is left** is mostly tables of limits, errors and cases. To get near 30,000, the product needs fewer special cases.
