# `start` granted SELECT on unrelated tables
Status: fixed. Checks: `server-wraparound-grants-other-tables`

## Cause
Whoever may dump the dataset is given the tables that a plan makes. Those were found by `age(xmin) <= 0`. A frozen row keeps its `xmin`, whose age turns negative after 2^31 transactions.
The test for this showed a second case on any server: a foreign key from a new table rewrites the catalog row of the table that it refers to, which was then granted too.

## Fix
The grants go by the list of objects that the plan made. Where the question is whether a table can be altered with no wait, it goes by the locks that the transaction holds.
Those would not do for the grants: setting a foreign key aside locks the table that it refers to.

## The other comparisons of transaction ids
| Where | Past 2^31 |
|---|---|
| in_use.sql | An object that old made no function look younger, and could be dropped from under one. Any function now counts. |
| The rights of our trigger functions | An old one looks new, and is given the rights that it has. |
| Tombstones, unconfirmed commits, an index's rounds | An old row looks recent, and is kept, awaited or read again. |
| Snapshots from before a verdict | All look older, and are waited for once. |

## Test
`NoWiderRightsTest.whoeverMayDumpTheDatasetGetsTheNewTablesAndNoOthers`: both cases failed before.
