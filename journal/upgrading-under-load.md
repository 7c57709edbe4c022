# Upgrading from the second release under load

**The question.** The functions, an index's tables, a move's design, the amendment and the log each took a new format, and each change had
been tested alone. `ReleasedFleetIT` opened a commit that was never released, with no index. It now opens what `bf7bdb2` stored, and found no fault.
It starts every node anew, so it cannot show old and new programs side by side. That was tried with a script that is not in the repository.

**The runs.** `bf7bdb2` ran two shards, a new store, OpenSearch, three controllers, two agents and two routers. It began a split, a move
with a further table and a sequence, and an index's rebuild, on 4,000 records each. Eight writers and one searcher ran throughout. Each node was
stopped with SIGTERM and started with the new build, in the order of docs/upgrading.md. Then `main-0` and the new store were each restarted, and
every migration was taken through cutover and contract. Each record was then compared with its last acknowledged write or a later one of
unknown outcome, and each document with its record. Each search had to show the write acknowledged just before it.

The machine was shared, with a load of about 100 on 32 cores, and the fleet had four of them together with other tests. Each column is one run.

| | Cut over; both tables altered, and amended afterwards | Verified; both altered, and that undone afterwards | Paused in the copy or first verification |
|---|---|---|---|
| Acknowledged writes | 18,883 | 25,669 | 19,755 |
| Lost writes; wrong documents; stale searches | 0; 0; 0 | 0; 0; 0 | 0; 0; 0 |
| Writes that got 504 as agents restarted | 3 | 1 | 1 |
| Longest gap in a shard's writes then | 2.3 s | 2.6 s | 3.7 s |
| Longest gap in searches then | 4.4 s | 4.5 s | 7.3 s |

Only the third run had the check of [which shard a database is](which-shard-a-database-is.md). A fourth, like the third, had one search refused as an agent
restarted, and a gap of 8.5 s. Its script stopped before the comparison, because it took this for a failure: a round that was under way at
the upgrade ends with `verdict_void`, and needs `verify`.

**What they showed.**

- An altered table's server kept its functions of format 2, beside a new store with format 3. Writes, a readmit and a suspension worked so, and both
  `amend` and undoing the change led on. The page had named only the second.
- The third run also paused OpenSearch for 9 s with one controller still to be upgraded. That one happened to lead, so nothing was suspended, and
  writes waited as in the earlier release. That an old controller stops at an upgraded leader's suspension is read from the code, and was not seen.
