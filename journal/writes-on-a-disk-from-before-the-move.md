# Writes on a disk from before the move

## The problem
An old store that is restored to before `start` has no fence, so plain SQL writes it until an agent arrives. Once a readmit took every record that the new store
lacked for a forgotten delete, such an insert was deleted too. A test with all three kinds of write showed more. An update or delete of a record that had been
written since the backup was replaced without a word, or was left as a difference where its counter happened to match the new store's.

## The options
| Option | Verdict |
|---|---|
| Fence plain SQL on every restarted shard until it is admitted | Simple, but an adopted table with no migration would then need the controllers after each restart. Weighed on paper. |
| Tell the run's writes by the `xmin` of their version rows | It costs writers nothing. But PostgreSQL does not keep the first transaction id of a run where an owner can read it, and the earlier version would be gone. Weighed on paper. |
| The triggers note each key while the shard is not admitted | Chosen. A statement outside a move reads one more row, and writes nothing more on an admitted shard. Routed writes and a move's triggers are as before. |

A note keeps the version that the write was made on, and whether the record existed. That is how the readmit knows that the new store has changed the same
record, also by a delete whose tombstone is gone. One of the two writes must then give way. It is saved in the old store, and blocks cutover and contract until someone has looked.

That read took 4.3, 4.5 and 5.0 µs, beside 100, 90 and 99 µs for a whole single-row update with its trigger. Each figure is the mean of 5,000 in one loop on the
server, taken in turn on four cores of a shared machine. Throughput under load was not measured.

## What it took to make it right
- A write that gives way must get its earlier version back. Both disks count on from the same version in the same epoch, so their next versions are equal.
- An ordinary admission clears the notes, or each later backup would carry them and bring their records back.
- A backup can still be taken before an admission. So only a note of the server's present run may displace anything.
- A courier may land the new store's outbox as soon as the readmit has begun, so the old store takes nothing while it has notes.

## A backup with an earlier release's triggers
Those note nothing. Saving the rows that a recalled delete removed named nobody, and missed updates: in `UnfencedWritesTest` the restored disk's writes were
replaced, or replaced the new store's, with no fault in `status`.

| Option | Verdict |
|---|---|
| Take the run's first transaction id from `pg_control_checkpoint()` | It is gone after the next checkpoint, and says nothing after a second restart or a `pg_restore`. Weighed on paper. |
| Bound it by the newest version row on which the stores agree | A job that runs again after the restore writes such rows too, and the writes before it would be taken for stale. Weighed on paper. |
| Suspect every version row at the fence's epoch | Chosen. The step that replaces the triggers makes the notes, and the readmit drops those whose records are the same in both stores. |

A disk that was written after its restore cannot be told from a later backup, so the choice is between naming too much and missing a write. A suspect stands where
the new store's version is lower and from an earlier epoch. An insert of an unknown key may be a record whose delete was forgotten, so it is saved and named.

One run on a real fleet, on four cores of a shared machine: `bf7bdb2` adopted 200,000 records and began the move, and this release was started on its backup after five
writes by plain SQL. The 100,005 suspects kept the link closed for about 10 s. Two writes stood unnamed, as they should, and the other three were named. The new store had no mark yet,
so it could not call the inserted record deleted. That one stayed in the old store, and verification reported it.
