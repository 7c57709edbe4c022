# A rebuild dropped what had been set on the serving index
Status: fixed. Row: C3. Check: `field-rebuild-drops-live-settings`

## Who found it
An independent tester (a model), from a public report.

## How it showed
`max_result_window` and `query.default_field` were set in the cluster. After a rebuild from the plan's file a deep page got 400, and a search had 100 hits in place of 5.

## Cause
A layout was made from its plan alone, and never compared with the one that served.

## Fix
The rehearsal reads the serving layout. Settings that limit or steer searches go into the design, and the new index is made with them. The plan's notes list every other difference.
The design also keeps a hash of each setting and mapping parameter. Whatever differs from those later, and from the new layout, closes cutover's gate, and is looked for again in the switch itself.

## Test
`ServingDefinitionTest`, and the gate in `SearchAliasesIT`.

## Cost
One read of the layouts' definitions each second, until cutover.

## What failed on the way
All on paper.

| Option | Fault |
|---|---|
| Copy settings to the new layout every second | It would undo what a team sets there on purpose. |
| Block on whatever the serving layout has beyond its own plan | An adopted index has no plan, so no rebuild could ever drop a field. |
| Carry all settings but a list | An unknown private one would have the cluster refuse every plan. |
| Carry mappings | A rebuild often exists to change them. |

The first version knew only the default guesses. A tester (a model) showed that a rebuild which changes a dynamic template could then never be cut over, so all of a new field counts as a guess where there are templates.

## Later: guesses, and the way back
At first a field that OpenSearch may have guessed did not count, so that a new key in a document would not stop a cutover to `dynamic: false`. But a `float` that is added by hand looks like a guess, and the new layout then guesses `long` from a first value of 3.
Now it counts unless the plan maps it, or the new layout declares that new fields may differ. Two dynamic layouts get the same documents, and usually the same fields, so the plain rebuild needs no declaration.
To ask whether any document has the field would have spared that, but misses one that was added by hand and then used.

A rollback now takes back the carried kinds of settings, where they differ from those that the layout was made with. Fields stay behind, since the old layout's documents would not be indexed by them, and so does a pipeline, which may use those.
A refusal, as a move's rollback has, was not built at first: it would hold up the way back from a bad layout for a changed limit.

## Later: what cannot be taken back refuses
Limits are still taken back. A field, a pipeline or a static setting that only the new layout was given now refuses a rollback, at the gate and again in the switch, and `--detach` passes both.
The measure is the rehearsal's index, whose hashes the design keeps. The plan's own text would not do, since OpenSearch adds parameters to such types as `completion`, and each would have barred the way back.
A field that may be a guess counts only if both layouts guess by the same rules. Otherwise a new key in a document would bar the way back to a layout that never indexed new keys.
`ServingDefinitionTest.anyOtherChangeOfTheNewLayoutStopsARollbackUntilBothHaveIt` and `SearchAliasesIT.aRollbackLeavesAFieldBehindOnlyAsADetach` show it.
