# Rewriting the manual

## The problem

A review of 0.6, and a trial of it in a DBA's role, found the manual hard to use. It had some fifty words of our own, explained mechanisms where a reader wanted a command, and spread the limits
over ten pages. Earlier efforts to keep it short had compressed its sentences until they were riddles, such as "In its old store they get `SB421` from a restart until its readmit."

| Words, by `wc -w` | Before | After | Target |
|---|---|---|---|
| docs/ without internals | 49,354 | 31,569 | 32,000 |
| Of those, the tutorials, guides, promises and limits | 24,018 | 16,714 | 17,000 |
| README.md | 853 | 838 | 1,200 |

The count includes code blocks and the bars of tables.

## The method

1. List every row, bullet and paragraph of the old pages.
2. Choose the words to keep, and a plain phrase for each of the others. "Authority" became "the store that serves", and "handoff" became "a cutover or rollback". [Concepts](../docs/concepts.md) still explains the words that commands print.
3. Write each page again: what the reader can do, the command, then the cautions. The code blocks that `TutorialsIT` runs did not change, and neither did the sentences of the five promises.
4. Search the new pages for every code, flag and number of the old ones, and give each item of the list its new place.

The first draft of the guides had 15,350 words, and step 4 showed that it had cut too much. It had lost exceptions that a user needs, such as that direct writes work again after a detach,
and that contract usually waits a whole window for direct SQL. About 900 words went back in. Several rows of the limits' table had also been packed with two or three cases, and were split again.

## What went where

| Was | Is |
|---|---|
| django, rails | [frameworks](../docs/frameworks.md) |
| replacing-a-table, sql-during-a-split | [changing-tables](../docs/changing-tables.md) |
| groups | [moves](../docs/moves.md#groups), [move-schemas](../docs/move-schemas.md#a-whole-database) and [schema-changes](../docs/schema-changes.md#in-a-group) |
| deploys | [schema-changes](../docs/schema-changes.md#deploys) |
| shadow-reads | [window](../docs/window.md#before-you-cut-over) |
| console | [monitoring](../docs/monitoring.md#the-console) |
| Each page's limits and refusals | One table in [limits](../docs/limits.md), with the case, the step, the error and the way round |

These left the users' manual:

- Words for parts that no user handles, such as courier, parcel, holder, roll and witness.
- Mechanisms: how each promise is kept, where the port translates a type's number, and where it cuts a string of statements.
- Details that ask nothing of the reader or that a message gives when they matter, such as which types `plan` checks row by row.
- The comparison's account of how each other tool copies.

## What it costs

A guide no longer shows its own limits, so a reader has to follow one link. In return the reader who has an error code has one page to search. Django and Rails could not join
everyday-changes, because `TutorialsIT` runs every shell block of that page.

## The audit

A model that had written none of it then read every old page against the new ones. It checked the flags against the command's source, and the table of limits against the old pages and,
where they gave no step, error or way round, against the code. It ran no fleet. It made 104 edits in 35 files, 24 of them in the table of limits, and they cost about 350 words.

| Kind | Edits, roughly | Example |
|---|---|---|
| False, or said more than before | 25 | "A table with 100,000 records is preloaded." The count is a dataset's, and it must move unchanged in UTF-8. |
| A lost risk, reason or step | 25 | `rollback` was advised for `commit_in_doubt`, with no word that it rules out going on without the old store. |
| A riddle, or a pronoun that now pointed elsewhere | 45 | "After the others it had no effect. Repeat such a write only under a unique key" gave `08007`'s advice to the other codes. |
| "Refused" where there is a code, or an undefined word | 10 | `too_many_links`; split, mapping, node and deploy |

- **The worst was a guess that filled a cell.** The old manual said that a canary "needs" an integer, text or uuid key, and the table's column for errors turned that into "Refused".
  The code rounds the percent up to the one slice that such a dataset or a group has, so `cutover --percent 10` cuts over everything.
- Every flag in the manual exists, and no promise or assumption had changed its meaning. Of about 20 details that were cut on purpose, one came back: the conditions of the quick copy, since they decide the preload.
- Searching for every old code and number, as step 4 did, finds lost facts but not changed ones. Most false sentences came from dropping a condition, such as "in a whole database" or "before cutover".

## A reader who had not seen the project
A model that read only the README and the users' manual followed the move's tutorial on a real fleet, and saw every expected line. It then answered five on-call questions, without running the answers.

| Question | Its answer | What we mended |
|---|---|---|
| The new server is dead after cutover | Right, and sure | |
| The old server is back from last night's backup | Right, fairly sure | The runbook had no row for `old_store_restarted`, and no link to the recovery page. |
| Writes have become slow since `start` | Right, but unsure | The runbook lacked `--detach`, and did not say that `pause` ends a preload or that `release` needs another connection string. |
| Two of three controllers' disks are gone | Right, fairly sure | "Run the same" now names the command, and its token. |
| A Django migration on day 3 after cutover | Right, after two pages had misled it | Both now point to deploys first. |

It also named ten hard sentences, of which we rewrote seven. Nobody has read the pages afresh since.
