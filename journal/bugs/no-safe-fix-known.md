# Bugs for which no fix is known that keeps the other promises
Status: open. Row: N1 to N6. Checks: `admitted-plain-sql-lost` `admitted-unfenced-write-gives-way` `control-restart-with-one-dead` `user-adopted-drop-type`

## Who found them
The project's own manual listed the first two. Independent testers (models), and real work with the product, showed the others.

## How they show, and why each stays
| Bug | Why |
|---|---|
| In a move, SQL that does not use the wrapper is acknowledged before the other store has it. | No code of ours runs between PostgreSQL's commit and its reply. Such a write is as durable as with no move, and no step loses it. The only cure is to refuse it from `start` on, which stops the application. |
| A disk from before `start` takes plain SQL until an agent reaches it. | A disk cannot tell its own age. The write is saved and named, but gives way to the newer record. |
| With one controller of three gone, restarting a second stalls control. | Two of three have then been out, and an intact disk looks like an old one. Trusting it could forget a confirmed command. A clean stop might leave its log position with the survivors; that needs a model first. |
| Retyping a column and dropping its old type in one transaction fails on an adopted table. | Our types depend on the column's type, as a view's would. It fails loudly, and changes nothing. |

## What has been tried
None of the partial fixes has been built yet.
