# One number for a type, for each program

0.7 replaced this by [one number for a type](one-number-for-a-type.md).

## The problem
A type has another number in a move's new store. Django asks for `hstore`'s once in a process, so after cutover it read strings in place of dicts, on every new connection.
A connection from a process that began before cutover sends the same bytes as one from a later process. So both must be told one number, in descriptions and in the answer to that question.

## The options
None but the last was built.

| Option | Why not |
|---|---|
| Give the type its old number in the new store | Only a server's upgrade mode can set one. Using numbers up until it comes round fails if the server is past it, or has the extension already. |
| Show every client the old numbers | Catalog queries compute and compare numbers in ways that the port cannot follow. `pg_dump` and Npgsql would break for good, where a restart mends them today. |
| Do so only in the simple protocol | The same, for Sequelize. |
| Remember in the router who was told what | A restart or a second router would forget, and then even a new process would be wrong. |
| Remember it in the stores | Chosen |

## The design
A program is a role, a database name, and the names of the parameters that its driver logs in with. When one asks `pg_type` for a type and its array by name, the port notes the numbers that it told.
That program's sessions get them from then on, and everyone else the store's own. Each session that enters a store with types of the user's exchanges these notes with it, in one statement that nothing waits for. So routers carry them to the next store.

A question with bound parameters counts only for `hstore`. psycopg 3 asks for other types on each connection, and reads them in binary form, so it is better off with the store's numbers.

## What it does not cover
- A process that asked before its router was upgraded, unless another of its program has asked since.
- Every router that knows restarts between the role's last session in the old store and its first in the new one.
- Drivers that load all types once for a pool.
