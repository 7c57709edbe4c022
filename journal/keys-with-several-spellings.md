# Keys with several spellings

**Problem.** With `citext` off the search path, `>` compared as text while `ORDER BY` used the index's order, so the copy skipped rows.
`KeyEqualityTest` tries eight key types in a split and a move. It found two more faults: an `UPDATE` from `2` to `2.0` never reached the other
layout, and an index got a document for each spelling that a writer used.

| For the operators | Outcome |
|---|---|
| `OPERATOR(schema.=)` in each template | A row comparison takes one operator for all its columns, and `USING` and `IN` take none. |
| The schema on every agent session's path | Types would be printed without their schema, and another store could not read them. |
| **The schema on the path of the transactions that generate or compare keys** | Functions keep that path. One catalog query puts the schema's name back on types. |

| For a document's id | Outcome |
|---|---|
| A canonical form, such as lower case | A nondeterministic collation has none, and an adopted index has other ids. |
| **The root row's spelling** | A write posts the spelling from before it, and every other spelling in the outbox is sent as a delete. |

Keys of the types with one spelling get the same SQL as before. The agent's queues still go by text. Two spellings then run side by side, as
two agents' writes do, and the shard's row locks order them.

A record holds its key once, so a further table's row that spells it otherwise cannot travel. It is a misfit, and is not respelled in silence.
