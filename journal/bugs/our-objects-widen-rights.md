# What we created showed more than the dataset's tables
Status: fixed. Row: S2. Checks: `guard-views-pass-row-security` `guard-waiting-table-opens-schema` `guard-move-widens-grants`

## Who found it
An independent tester (a model) of rights and guards. The tests below found the last two of the causes.

## How it showed
- A member of `pg_read_all_data`, and a role with default privileges, read rows that a policy hides, in our views and in `misfits`.
- A role that could not use a table's schema, and one whose rights had been revoked, read the table that waits to replace it.
- A role that could read two columns read a salary in a move's new store, during the move and after contract.

## Cause
- Our views ran as their owner, and our tables had no row security.
- The waiting table's schema was open to PUBLIC, and its grants were copied once.
- New objects kept what `ALTER DEFAULT PRIVILEGES` gave them. That could be the right to write our tables, to create in our schemas, or to put our
  `SECURITY DEFINER` trigger functions on a table of one's own.
- A role counted as a backup role if it had `SELECT` on the dataset, even with no `USAGE` on its schema.

## Fix
- Views of the dataset's rows are `security_invoker`. While the dataset has row security, so do our tables that hold keys or values. `pg_dump` fails on a table that hides
  rows from it, so these then belong to the dataset's owner.
- Our relations keep no right but a reader's `SELECT`, and our schemas no `CREATE`. The agent keeps it so, also for what an earlier release made.
- The waiting table's schema admits only the tables' owners and the backup roles. Following each revocation instead would have left a window.
- A move and `amend` revoke what the default privileges gave, before they give the old store's grants.

A move that an earlier release designed keeps the rights that its new store was given. That stays: the catalog does not say whether a grant came from a default or from
the operator, and an application that is already cut over may work by it. Revoking it at an upgrade would fail that application's statements.

## Test
`NoWiderRightsTest`, six of whose seven cases failed before the fix (that of row security in a move came after it), and a case of `BackupTest` for the owner's dump.
Four tests used the waiting table as the application. Three now grant it the schema first, and one writes as the owner; they assert what they did.

## Cost
An application that used `switchbacknew_<dataset>` needs a grant. Each look reads the rights of our relations. Not measured.

## What failed on the way
Closing the waiting table's schema was not enough for the role with no `USAGE`: it then read the same rows in `misfits`, as a backup role.

Our tables at first stayed with a dataset's former owner, as an independent tester (a model) found (`guard-former-owner-keeps-our-tables`). They now follow at the agent's next
look, which `BackupTest` checks. Our role must stay a member of the former owner until then.
