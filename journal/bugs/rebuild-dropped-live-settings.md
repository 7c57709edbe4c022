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

A field that OpenSearch may have guessed does not count as a change, or a new key in a document would stop a cutover to `dynamic: false`. So a field that is added by hand after `start`, to a dynamic index and just as a guess would be, is not noticed either.
