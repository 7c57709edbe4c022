# Trying to break the fixes for lost data

An independent tester (a model) had 40 minutes with the fixes for `MERGE`, null keys, added columns, declarations, ETags and contract. It read each for the cases
that its author had doubted, and tried them on the store tests' rig: real servers and an agent, with no router.
Three finds were then shown on a whole fleet, and those that stay open have their checks in known-bugs/.

| Trial | Result |
|---|---|
| `COPY table TO` after contract, with two links and a partition | Stale for the owner. [Fixed](bugs/stale-reads-at-contract.md), but for a superuser. |
| A restore after adding a column that is `NOT NULL` with no default, or an identity | The row stayed out, or the readmit hung. [Fixed](bugs/added-column-kept-a-row-out.md). |
| The same with `CHECK (weight = 0 OR c IS NOT NULL)` | The new store served SQL without the two rows that were written, and named them as misfits. [Fixed](bugs/added-rule-kept-rows-out.md). |
| A column is added in the new store, written and dropped. After a rollback the old store gains one of that name. | Open. `amend` fills it with the dropped column's values. The mirror is never told of a drop. |
| A restore after adding a unique, `jsonb`, `serial` or `DEFAULT now()` column; one to a mapped table, in each store; one before the copy; a value set back to null | Held. |
| ETags over `amend`, a delete and a restore of each store, from before and after the amendment | Held: none fell or came twice, and `If-Match` worked. |
| `MERGE` across partitions with a cascade into a partitioned child, also after a caught error, in each store | Held. |
| `ON DELETE SET NULL` on a record key before cutover | Held: the handoff is declined. |
| `updated_at`, an audit row and `pg_notify`, with `serial` and identity keys, in a reshard | Nothing is asked. |

## What the proofs from text let through
All of these passed with no declaration, and now need one.
- `FOR r IN SELECT * FROM things LOOP UPDATE things ... WHERE id = NEW.thing_id`, and the same after `IF ... FROM parts THEN`. A statement runs up to its semicolon,
  so the first query borrowed the second one's `WHERE`.
- `DELETE FROM parts WHERE id = NEW.id` in a `BEFORE` trigger. A unique value proves that a row is the trigger's own only once that row is stored.
- A number that is cut by anything but `NEW.x := f(...)`: `UPDATE things SET code = lpad(NEW.number::text, 6, '0')`, `SELECT ... INTO NEW.code`, `NEW.number % 1000000`.
  That fix is a list of the functions and signs that cut, and so still a guess. Asking of every trigger that names the column would refuse each audit trigger.
  By reading, it still misses a number that is cut after a copy into a variable, or in a child table.

One went the other way: the word "execute" in an error's message made a trigger count as running SQL from a string. Such words now count only outside strings.

## Not tried
The proofs of `KeySources` and `StaleReads` were only read. Searches, tokens, clocks and servers' identities were not tried.
