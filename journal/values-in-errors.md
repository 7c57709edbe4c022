# Keeping values out of errors

**The problem.** PostgreSQL quotes the value that it cannot take. The driver was already told to leave out an error's detail, and OpenSearch's
messages already passed a list of safe phrases. Reading every use of an exception's message found what was left:

- The agent cut `: "..."` from some messages. That missed `value "…" is out of range`, a value with a line break, and `make_date`'s bare numbers.
- The driver's exception stayed on as the cause, so any logged stack trace had the whole message.
- A user's `RAISE` may say anything, and a misfit's refusal passed the server's words on inside ours.
- The router passed on the JSON parser's quotation of a bare word.

Showing only the SQLSTATE would be safest, and would leave an operator with `22P02` and no type or constraint. A list of safe phrases, as for OpenSearch, fails
on a server that speaks another language. So the store cuts from the first quotation mark to the last, once, where the error arises, and drops the cause.
An application still hears what its own trigger raised, by a field that nothing logs.

Two things were cut that should not have been. The limit on a reply's size signals by a quoted marker, which reading caught. And our own
`the record has no field "nmae"` lost the name, which `BadInputIT` caught; our own words now pass.

`LeaksIT` and `SecurityIT` plant values and secrets in real fleets, and search the logs, metrics, command output, backups and controllers' folders.
Each also looks for something that must be there, so that an empty search cannot pass. Keys are left in on purpose: nobody can repair a misfit without one.
