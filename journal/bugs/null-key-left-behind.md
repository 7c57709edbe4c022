# Rows with a null record key were missing after cutover
Status: fixed. Checks: `loss-null-key-before-cutover` `server-unproven-not-null-loses-rows`

## How it showed
An unassigned ticket was acknowledged during a move, and the new store served without it. On release 18, ten invoices were in neither store after contract.

## Cause
Such a row is in no record, so nothing copies or compares it. Only contract looked for one, and only in columns without `attnotnull`. Release 18 sets that for a `NOT VALID` rule too.

## Options
| Option | Verdict |
|---|---|
| Refuse the write from `start` on | Starting a migration would fail valid writes, such as `ON DELETE SET NULL`. |
| Carry the rows as a record of their own | They have no slice, version or shard. |
| Hold up the cutover | Taken, for splits too. |

## Fix
`plan`, each look and the cutover itself ask the data (`keyless.sql`), and a column counts as never null only by a validated rule. Such a write now holds the fence, so a cutover
either sees it or comes first, and then refuses it. A move declines through the basis that it already compares after closing the old store; an error in `close` would have kept that step waiting.

## Test
`KeylessRowsTest`, for a split and a move. Its case of an unproven rule needs release 18.
