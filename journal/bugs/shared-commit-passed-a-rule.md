# Two writes that each broke a deferred rule passed together
Status: fixed. Checks: `loss-shared-commit-passes-rule`

## Cause
Separate clients' writes share a commit, and a deferred rule is checked only there. So two clients could swap two seats, which no order of their writes allows.
A rule that is merely deferrable is checked at a statement's end, and the writes shared their statements too.

## Options
| Option | Verdict |
|---|---|
| Group no writes in a database that has a deferrable rule | The first sketch. Some frameworks defer every foreign key, so they would lose group commit altogether. |
| `SET CONSTRAINTS` by name after each write | It needs a scan of the catalog, and misses namesakes and schemas that we may not use. |
| `SET CONSTRAINTS ALL IMMEDIATE` in a block that is rolled back | Taken. It checks everything, and leaves each rule as deferred as it was. |

A deferrable unique or exclusion rule, or a foreign key to a column other than the record's key, also gives each write its own statements.
Each check repeats those of the group's earlier writes. That was not measured, and a group with one round makes none.

## Test
`SharedCommitTest`: three kinds of rule, and a delete that another client's put would have mended.
