# Carrying every value
## Problem
A record held each further table as a `jsonb` array, also where nothing about the table changed. `jsonb` respells `json`, cannot hold
`\u0000`, and does not tell JSON's null from SQL's, `-0` from `0`, or an array's bounds. Such rows were misfits, so valid data had to be
altered before it could move. A root column with no equality (`json`, `xml`, `point`) halted `start`, because two places compared an
array of records with `'{}'`.

## Options
Only the last was built, so the others have no numbers.

| Option | Outcome |
|---|---|
| Keep `jsonb`, and add the text of each value that it blurs | Still fails on `\u0000`, makes each write dearer, and leads away from `COPY`. |
| Hold both forms in the record | Every read and write would pay for both. |
| Typed rows only between the stores | A routed `PATCH` and a retype in one store would still pass through `jsonb`. |
| Typed rows in the record itself, and `jsonb` only for the SQL of a plan or an index | Chosen. |

A record's field is now an array of a composite with the table's own column types. Those arrays can be compared row by row by their
bytes, and sent by binary `COPY` later. Their columns are sorted by name, so two stores need not have them in one order.

The form is part of the move's design, not of the release. A move of format 1 keeps `jsonb` to its end, so its two stores agree
whichever gets new functions first. An earlier agent refuses format 2.

## Measured
15,000 records with 0 to 16 rows each, on PostgreSQL 15. One build ran both forms in turn, by the design's format, four times each.
The machine was shared, at a load average near 200, so the writes were measured again, by the processor time of both servers' sessions over 1,000 writes.

| One stream's copy, ms | As `jsonb` | As rows |
|---|---|---|
| Rows with a `text` note | 3,957; 3,390; 3,705; 2,857 | 2,123; 2,753; 2,379; 2,719 |
| Rows with a `jsonb` note | 3,307; 3,653; 3,097; 2,759 | 3,425; 1,840; 2,239; 2,244 |

| Processor time of one write, ms | As `jsonb` | As rows |
|---|---|---|
| A root field, `text` notes | 2.73; 2.22; 3.59 | 2.46; 2.18; 3.50 |
| One of 8 rows, `text` notes | 3.02; 2.18; 3.03 | 2.03; 2.60; 2.70 |
| A root field, `jsonb` notes | 3.24; 3.60; 2.01 | 1.91; 2.05; 4.63 |
| One of 8 rows, `jsonb` notes | 2.76; 4.75; 2.34 | 2.23; 2.94; 3.99 |

The copy takes about 30% less by the medians. The writes cannot be told apart: the runs differ by more than the forms do.

## What text does not carry by itself
| Found by reading PostgreSQL's output functions | Now |
|---|---|
| `xml`'s output drops the declaration that a cast to `text` shows. Both stores would have hashed alike. | `xml` and its arrays travel as `text`. Inside a composite the declaration is still dropped, as `pg_dump` drops it. |
| `money` is spelled by `lc_monetary`. | The functions between stores pin it. No test has two locales. |
| A cast of `bpchar` to `text` drops trailing blanks. | Rows are compared by bytes, and then by both output and cast. |

## Values that point into one database
Large objects could be copied, but no trigger sees a write to one, so no mirror could stay current. A `regclass` could travel by
name, but a later write may name what the other store lacks. Both are refused by the column's type, at any depth, which no write can
change. A `text` or integer column is refused if most of a sample of it are numbers of large objects, as Hibernate stores them.
