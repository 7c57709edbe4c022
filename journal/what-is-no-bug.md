# What left the known issues without a fix

## The problem
0.6 listed 18 losses, 37 wrong answers and 5 ways to pass rights. Eighteen of those 60 were judged to be no bug of ours: the same as with no migration, an operator's choice by name, or impossible to prevent.
That judgement rested on manuals that were cited from memory. Moving an entry to the assumptions is the cheapest way to shorten a list, so each citation was checked before its entry moved. **None of these is a fix.**

## What was checked
| Entry | Source that was opened | Holds |
|---|---|---|
| A former primary takes writes | PostgreSQL 15, "Failover": it must be told, or data is lost | Yes |
| `RESTART IDENTITY` goes high | "TRUNCATE": it restarts the owned sequences | Yes. That a restart goes to `START` is shown by a test. |
| An unknown commit appears later | "Error Codes": `08007` is `transaction_resolution_unknown` | Yes. The runbook and the port's page advised reading to find out, which was wrong. |
| pgjdbc's own `08006` | The same: `connection_failure` | Yes |
| A rewritten table looks empty | "Caveats", 13.6 | Yes |
| `lastval()` | "Sequence Manipulation Functions": whichever sequence was used last | Yes |
| A `STABLE` function runs twice | "Function Volatility Categories" | In part. It says that such a function changes nothing, and that calls may be merged. It does not speak of more calls, but a function with effects breaks the declaration. |
| A direct read of an unreplicated commit | "Synchronous Replication": waiting commits are marked committed after a restart | Yes |
| Half a batch is searched | OpenSearch, "Bulk API": actions are processed independently | Yes |
| A search skips a shut alias | Elasticsearch 7.8, "Multiple indices", from which OpenSearch descends | Yes, and a test shows it on OpenSearch |

The chosen ones (`direct_sql: allow`, rules that end at contract) and the impossible ones (two loads, a disk from before `start`, two restored stores, an alias's race, a cut-off router) cite nothing. Four of the impossible ones now halt and name what they found.
An amendment that has reached one store gives a clean error, and is listed under stalls.

## What stays
Closing an entry often left a narrower case, which its fix does not reach. Those could have been called assumptions too. They are listed as known issues instead, since no such judgement covers them.
Most were found by reading, and have no test yet.
