# Prove it, or ask: what triggers, sequences and keys do

## The problem
Three readers of SQL text decided what a migration may accept: `TriggerReach` (353 lines), the query `draws` and `Lineage`. Each took what it could not read for harmless.
Five testers in turn got something past them, and each fix taught them one more form. Four of their checks still failed:

| Check | What happened |
|---|---|
| `loss-reshard-trigger-misses-record` | A trigger that used `EXECUTE`, an array or a subquery missed a record on another shard. |
| `loss-sequence-jump-repeats` | A number that another function formatted, or that was folded by `%`, was given out twice. |
| `loss-renumbering-repoints-rows` | A list of column aliases hid a key, and a refund came to refer to another line. |
| `loss-trigger-reads-stale-layout` | A trigger committed a total from the layout that a cascade had yet to reach. |

## Options
| Option | Verdict |
|---|---|
| Teach the readers more forms | That had been tried five times. |
| Watch at run time | An `UPDATE` that finds no row fires nothing, and a number that repeats breaks no rule. |
| Ask about every trigger that names a table | Sound, but it asks of a trigger that updates its own row or keeps its record's history. |
| Accept a few exact forms, and ask about all else | Taken. A form that is missing now costs a question, and no longer a write. |
| Declare in the plan file | It must be said again for each plan, `amend` would need a file, and it stays true on paper when the function is replaced. |
| Declare in the object's comment | Taken. It moves with the object, needs no new stored format, and ends in a mark of the functions' text. |

Keys need no declaration. A column counts as a key's source unless `record` provably puts it only into other fields. A wrong answer there is a loud refusal of one update,
and the way on is to spell `record` plainly. Asking at `plan` would have stopped the usual `jsonb_build_object` mapping, which proves itself.

## What it costs
Of 22 bodies that the old reader accepted as keeping to their record, 2 prove it now. The others use a variable, a join or a helper function, and need one `COMMENT`.
A sequence that a trigger assigns by way of a variable is asked about too.

## Wrong guesses
- The query for sequences that only the application calls skipped any whose name occurred in a trigger function. Ours contain `counter`, so a sequence of that name was never reported.
- A cascade into a new table was first taken to be the only lag. A cascade that only the old layout has, and a copy of a shared column, lag as well.

## Left
A trigger that is put on a table outside the dataset during a split changes none of the shard's facts, so nothing asks about it until the next `amend`.
A trigger's plain arithmetic on a column that holds a sequence's value, with no call, is not seen. Nor is anything that the application does.

## Tests
`OwnPlacementTest`, `MovedBehaviourTest`, `AmendedSequenceTest`, `ChangedKeysTest.howeverTheRecordIsSpelled` and `StaleReadsTest`. Each failed before the change.
