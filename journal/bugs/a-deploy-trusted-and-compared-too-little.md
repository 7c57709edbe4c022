# A deploy trusted any role, and compared too little
Status: fixed, but for the limits below.

## How it showed
- A role that owned nothing but a schema of its own made a table with a `CHECK` function through the port. The old store ran that as our role.
- A `DO` block that went by a custom setting gave one store a comment, an option or a right of `PUBLIC`, and the deploy was acknowledged.
- A replay's `setval` stayed in the old store, also after a refusal.

## Cause
Only the statements ran as the client. The rows between them are written by our role, as is every later write. The comparison left out
whatever two stores that are in step may have differently, and the old store never asked what its replay had changed that does not move.

## Fix
| Option for the rights | Verdict |
|---|---|
| Replay the rows and fire the deferred triggers as the client | The first write after the deploy would run the same check as our role. |
| Refuse a deploy that attaches a function to a table | A built-in one such as `query_to_xml` does as well, and an owner can attach it past the port. |
| Make every write as its table's owner | It would close the limit below too. One statement writes several owners' tables, so that their foreign keys need no order. Not tried. |
| Take a deploy only from a role that has this power already | Chosen. It is the search path's rule, with its declaration. Each store checks it, for each statement. |

- Each detail is compared by itself, and only if the deploy changed it in either store. So an earlier difference refuses nothing.
- If the stores print a query differently, the old one reads the new one's text and prints that. Before, queries were not compared between releases.
- The old store alters each sequence as it locks the tables. That gives it a new file, so a refusal or a crash undoes `setval`. A replay that succeeds puts it back.

The limits: a table's owner has its checks run as our role, with or without a deploy. The search path's rule passes any role that ours is a member of.

## Test
`DeployIT`: a role that is not trusted, 18 further statements that would leave the stores different, a query that is printed in another way, and a `setval`.

Two servers of different releases have not been run against each other.

## Cost
With 500 tables on a busy machine, reading the details took about 0.5 s at a deploy's start and 0.5 to 1.6 s at its end, which each store pays. Altering 500 sequences took 0.1 s.

## What failed on the way
A new materialized view's rows were first compared in every replay. A restored disk lacks earlier writes when it repeats a deploy, and would have stayed closed. They are compared only at the commit point.
