# One lexer for SQL

**Problem.** Three classes named `SqlText`, in the command, the store and the wrapper, held four regular expressions for a token. The port needed a
fifth reader, on its hot path. Reading the four side by side showed where they disagreed with the server and with each other:

| Text | The command | The store's names | The store's statements | The wrapper |
|---|---|---|---|---|
| `/* a /* b */ ; */` | Ends at the first `*/` | The same | Nests | Nests |
| `$$ it's $$` | A string | Code, in which the `'` opens a string that runs on past the end | A string | A string |
| `$1$` | A dollar quote | | A dollar quote | A parameter |
| `E'a'`, a new line, `'\''` | The second part has no escapes | The same | The same | The same |

The last row is wrong in all four: the server keeps the first part's rule.

| Option | Fault |
|---|---|
| One shared pattern | Nesting cannot be written as one, so every caller would add its own loop again. It also makes a matcher and a string for each token. |
| JSqlParser | It has neither PostgreSQL's grammar nor PL/pgSQL. |
| The driver's `Parser` | It is internal, and it rewrites `?`. |
| A cursor, written by hand (built) | About 250 lines of our own. |

`SqlLexer` gives a kind and two offsets, and compares keywords in place. Like the server, it takes every character beyond ASCII for a letter. So the
port hands it a message's bytes as Latin-1, with no decoding, and cuts the message at the same offsets.

**Where a statement ends.** A semicolon ends none inside `BEGIN ATOMIC`. psql, and the port's prototype, count `CASE` against `END` there. That is wrong
for `SELECT 1 AS end` and `SELECT 2 AS case`, which are legal. The wrapper's rule was exact, and was kept: the body ends at an `END` that stands where
a statement would begin.

**What stayed.** The store still looks for names inside dollar quotes, since those are mostly routines' bodies. It now does so by lexing the inside by
itself, so an apostrophe there no longer hides what follows the string.

**Test.** `SqlLexerTest` joins random tokens whose contents are made of quotes, dollars and comment marks, 3,000 times for each setting of
`standard_conforming_strings`, and expects the same tokens back. Its speed was not measured by itself; `bin/bench port` includes it.
