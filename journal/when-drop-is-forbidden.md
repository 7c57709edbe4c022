# When an event trigger forbids DROP

## The problem
`rollback --all` drops our functions and the new tables, so such a trigger failed it for good. Only a superuser can turn one off.

## Options
All were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| Refuse at `plan` | The trigger may come later. `plan` does refuse, because contract could not finish. |
| Leave everything in place, disabled | The names would stay taken, the new tables' foreign keys would go on refusing deletes, and our views would block `ALTER TABLE`. |
| Try the drop, and else disable, empty and rename | Chosen. None of that fires `sql_drop`, and the next migration finds its names free. |

## A wrong guess
The first version took any failure for dependents as the user's. But the views that it had just put aside still depended on the new tables. They are now replaced by views that read
nothing, and such a failure counts only if it names something else.

A look tries the drop again only after the event triggers have changed, so that a trigger which logs refusals is not called five times a second.
