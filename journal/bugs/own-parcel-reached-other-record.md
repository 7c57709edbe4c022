# A lone write's landing changed another record, in one store only
Status: fixed. Checks: `core-own-parcel-reaches-other-record`

## Who found it
A tester (a model) of the core.

## How it showed
One shard was becoming two, with half of the slices cut over, and a key between records had `ON DELETE SET NULL`. A lone DELETE got 204 though it changed a record whose new
shard was dead. In a batch it got 422. With no fault, `status` then blocked cutover with `unwrapped_writers: switchback`.

## Cause
`land_own` did not set `keys_being_put`, as `put` does. So `capture` took the key's action for unwrapped SQL, which a slice that the old store still serves accepts.

## Fix
`land_own` sets it. It then declines such a write, and the long way refuses it, as docs/moves.md says.

## Test
`OwnParcelTest.theOldStoreDeclinesWhatWouldChangeARecordThatItStillServes`.

## Cost
During a canary, such a lone write now gets the 422 that it gets in a batch, and after the whole cutover.

## What failed on the way
Nothing.
