# A table's owner got our role's rights

**Found by** a tester (a model), on a running fleet.

**How it showed.** Two teams each owned a dataset, and our role was a member of both. One replaced the function of its own check by one that read and raised the other's salaries.
It ran as our role in a `PUT`, and in a plain `UPDATE` during a retype. And a role that was granted `CREATE` on `public` after `start` had its `cardinality` called by our steps.

**Cause.** Checks, defaults and triggers run as whoever writes. Our functions keep our role's search path, on which a closer overload wins.

**Fix.** Only a refusal: [running that code with fewer rights failed](../owners-code-needs-a-role-of-its-own.md). `adopt` and `plan` refuse a dataset whose owner would gain through our role,
in the new store too, and print the statements that give it a role of its own (`owners.sql`).

**What failed on the way.** The first advice left `"$user"` on the new role's path. Followed for two owners on a fleet, each role could create the other's schema, and `adopt` refused that.

**Still open.** A dataset that was adopted earlier, and a right or an owner that changes later, of which `doctor` only warns. Rights in another database, and on functions, are not looked at.
The planted function is not fixed at all.

**Cost.** A new refusal, `owner_would_gain`. It meets one role that serves several owners, and a superuser's URL for another role's tables.

**Tests.** `OwnersTest`. Two of its cases are expected to fail.
