# An owner's code needs a role of its own

A table's checks, defaults and triggers run as our role in our writes. The plan was to write through a `SECURITY DEFINER` function that the table's owner owns, in a schema where the owner
cannot name it, and to pin `pg_catalog` everywhere else. That was tried as a prototype in plain SQL on PostgreSQL 15, before any template was changed.

| The owner's check does this inside that function | Runs as |
|---|---|
| Reads another owner's table | The owner, as wanted |
| `RESET ROLE` | Refused, as wanted |
| Sets off a deferred trigger | **Ours**, at the commit. The owner, if the function fires it first. |
| `DECLARE ... CURSOR WITH HOLD` | **Ours**, at the commit |
| `DEALLOCATE` of one of the session's statements, and `PREPARE` under its name | **Ours**, at its next use |
| `CREATE TEMP VIEW pg_locks` | **Ours**, at the session's next read of that name |

A domain's check also ran as our role in a mere `json_populate_record`, outside any write.

So the function changes the role, and not the session, which the code can leave traps in. PostgreSQL has a mode that forbids these, but only for such commands as `REFRESH MATERIALIZED VIEW` and `ANALYZE`.
Sweeping up after each write would need a list of all that a session can keep, and agents could prepare no statement. It would have passed the cases that were reported, and left the hole.

Giving all our functions to the owner is no better. It would need rights on our tables, which hold SQL that agents run.

Only a separate login keeps the rights apart, and we cannot make roles. So a dataset whose owner would gain is refused, with the statements that make one. There is no way to declare an owner trusted:
a comment on its schema would be the owner's own word.

## The search path

| Option | Result |
|---|---|
| Pin `pg_catalog` | The owner's code then fails on its first unqualified name: `relation "audit" does not exist`. |
| Qualify our function calls | A planted `text[] \|\| text[]` operator ran as our role beside a qualified `cardinality`. |
| Qualify operators too | Not tried. `OPERATOR()` changes precedence in thousands of expressions, and keys such as `citext` need their own. |
| Switch the path only around writes | Not tried. Those statements have our operators in them too. |
| Stop at the next look | Not tried. The function is planted sooner, and a `GRANT` would bar the way back. |

So `adopt` and `plan` go on refusing an open path, and a later grant stays a known issue.
