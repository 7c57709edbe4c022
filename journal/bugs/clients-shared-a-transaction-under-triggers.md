# Separate clients' writes shared a transaction, and triggers could tell

Status: fixed. Check: `client-shared-commit-loses-history`

## Who found it

An independent tester (a model), with eight clients that PATCH an adopted table. It took no fault and no migration.

## How it showed

A versioning trigger skips a row that its own transaction wrote, so 35 of 400 acknowledged values were in neither the table nor its history.
An audit trigger keeps its changeset in a local setting, so 194 of 400 writes were filed under another client.

## Cause

The agent gathers waiting writes into one call. On tables with triggers we parted their statements, but not their transaction.

## Fix

`require_shareable` (shared_commit.sql) refuses a group that can run the user's code: a trigger, a rule, or a function in a default, check or policy.
It looks at both layouts' tables, their partitions, and whatever their keys' actions reach. After a move's cutover the sealed transaction says that
it is shared, and the old store asks the same of its own tables. The agent then sends each write alone, and gathers none for a minute.
[The options](../who-decides-on-a-shared-commit.md).

## Test

`SharedCommitTest`: a trigger, a check's function, a partition behind two actions, and a split's new table, each added after the session has its plans.
`WholeTransactionTest`: a trigger that only the old store has. Each first shows that writes do share a transaction without it. `LanesTest` has the agent's part.

## Cost

Tables with a trigger that uses more than its own row lose group commit: each write has its own, three at a time on a shard. Not measured. Under concurrent writes the server logs
a few refusals a minute. A group on tables that are not plain reads the catalog twice.

## Left as it was

- Before cutover, a trigger that only the new store has still sees parcels, which hold several transactions, and only each record's latest version.
- `DEFAULT now()` gives writes that share a commit the same time, as separate transactions may also have.
