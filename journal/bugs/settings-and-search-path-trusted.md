# Privileged code trusted the writer's session
Status: fixed, but for the limit below. Row: S1. Checks: `guard-setting-turns-triggers-off` `guard-temporary-type-in-definer` `guard-writable-schema-on-path` `core-landing-skips-other-trigger`

## Who found it
An independent tester (a model) of rights and guards.

## How it showed
- With `SET switchback.landing = 'on'`, a clerk got past the trigger that keeps clerks from approving. With `SET switchback.storing = '0'` it wrote a closed store.
- A role that could only insert made a temporary domain with an enum's name, and its check ran as the tables' owner.
- Where every role may create in `public`, a guest's `cardinality(text[])` ran ten times as the owner.

## Cause
Any role may make any custom setting, and two of ours turned triggers off by themselves. `fill` added the root's schema to its search path after
`pg_temp`. And our functions keep our role's path, on which a closer overload beats a built-in function.

## Fix
`trust.sql` and `search_path.sql`.
- Both settings count only in a session that has our role's rights. That is the role that logged in or was set, and not `current_user`, which is the owner
  in a cascade and in the user's own `SECURITY DEFINER` functions.
- A split's mirror stores from the writer's session. There the setting must also show a random number, from a sequence that the writer cannot read.
- The guard on the user's triggers names its dataset, so one move's landing no longer skips another's triggers. A design still stores the earlier guard, and each
  installation, refit or amendment replaces it in the same transaction. So running moves get the new one, and no format changed.
- Every path is built in one place, which puts `pg_temp` last.
- `adopt` and `plan` refuse while every role may create on the path, or a stranger's function or operator there has a built-in one's name. The second
  finds what was planted before the `REVOKE`. `doctor` says the same of a running dataset.

The other settings were read too. `switchback.wrapped_*` gives nothing that calling the public `begin` does not, and the fence is checked either way. Those of `pending.sql` can
only delay the mirror until commit, or reorder the writer's own changes. The rest are read only in an agent's session, or choose between two ways to post.

The limit: a named role that was granted `CREATE` on the path can still plant a function later. `doctor` warns of it. Refusing would turn away each database that
several applications share, and the path cannot go, because the user's triggers run on it.

## Test
`OrdinaryRoleTest`, and two cases of `ShardDoctorTest`. They failed before the fix; the three cases of the refusal then failed in their own set-up, and so were not seen to fail for the bug.

## Cost
A new refusal, `unsafe_search_path`, which meets every database that was first made by PostgreSQL 14 or earlier until its `REVOKE` is run. Each of our own
statements calls a small function from its triggers' conditions. Not measured.

## What failed on the way
The number first came from `gen_random_uuid()`. The simulator counts that function's calls to name a server's runs, so its twin stores disagreed. It now comes from `random()`
in the agent's session.

Dropped at the design: a secret folded into a plan as a constant, which any role can print with `debug_print_plan`; and one kept in a table, which a
snapshot from before a refit would not see.
