# One description of what a move cannot carry

## The problem
[A cutover changed what sessions meant](bugs/cutover-changed-the-environment.md). The options that were not chosen were weighed on paper.

| Option | Verdict |
|---|---|
| Carry the settings and roles | Our role is no superuser, and roles are shared with the new server's other databases. |
| Have the port set each session's settings in the new store | It mends no right and no locale, and ends at contract. |
| Compare the statements that were run in each | A zone from `postgresql.conf` in one and from `ALTER DATABASE` in the other would differ for ever. |
| Compare what holds for a session | Chosen. A role's setting falls back on the database's, and that on the server's. |

Which settings count is turned round: one that was given counts, unless its category is known to be tuning. Which roles count is not, since a managed server has roles that nobody may alter.

## What was hard
A session cannot see the server's value of a setting that it was given at login, even after the `RESET`. So an agent's session notes which it was given, and takes the built-in default for those.
That guess can be wrong, and then asks for a statement that was not needed, or misses a difference, until the session is replaced.

A readmit asks only for the settings that rows need, since writers wait for it. `amend` does not ask, since a cutover follows it. Contract does not, since the old store no longer serves.

## What it costs
Three more queries in each look until cutover, which were not timed. `plan` refuses some moves that it used to take. A design has one more optional field, which earlier releases ignore.
