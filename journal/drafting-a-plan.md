# Drafting a plan from ALTER TABLE
## Problem
For int to bigint, a plan had to spell out the whole new table and a `record` query. A DBA already knows the change as one statement.

This entry was written afterwards, from the code and its commits. No alternative was built, so none has numbers.

## Options
| Option | Outcome |
|---|---|
| Parse the statement, and print the changed table's definition. | It needs a grammar that follows each PostgreSQL release, and a second model of what each clause does. |
| An `alter:` field in the plan. | A second kind of plan, with nothing to edit when the draft is not quite what is wanted. |
| Print an ordinary plan: an empty twin made with `LIKE`, then the statement itself. | Chosen. The server interprets the statement, on the twin, in a transaction that is rolled back. Comparing the twin's catalog with the table's shows what it did. |

Only two things are read from the text. The tables' names are, so that the statement is never run against a real one. And `USING` is:
on an empty twin it converts nothing, so the copy would quietly apply a plain cast where `total / 100.0` was asked for. Any `USING` that is
more than a cast is refused, since a rollback needs its inverse.

## Details that mattered
- `LIKE ... INCLUDING INDEXES` gives the indexes other names, so the draft spells them out.
- A plan that only keeps or replaces tables needs no `record`: the old query is read through the old types. That is the round trip which a
  change of type must survive, so 1.5 is refused in a former `integer` column until contract.
- Adding, dropping and renaming a column are refused. They need no copy, and the first two break the round-trip law.

`EverydayIT` checks that the drafted examples are what the command prints today.
