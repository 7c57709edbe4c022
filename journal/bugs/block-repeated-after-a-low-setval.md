# A shard that was put back into its block began it again
Status: fixed.

## Who found it
A model, while reading `return_to_blocks` for [the rule for sequences](../one-rule-for-sequences.md). It was not run on the earlier code.

## Cause
After a `setval` below the block, the sequence went to the block's first value, since nothing tells how far it had come. Those values had been given out.

## Fix
It goes to 10 million past where the last offer had it, or 1/256 of its room. The commit that set it is refused, and so are those that overlapped, which may have drawn meanwhile.

## Test
`SetSequencesTest.aNewShardOfSeveralRefusesAValueThatIsNotItsOwn`.
