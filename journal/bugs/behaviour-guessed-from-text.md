# What a trigger, a sequence or a key does was guessed from its text
Status: fixed. Checks: `loss-reshard-trigger-misses-record` `loss-sequence-jump-repeats` `loss-renumbering-repoints-rows` `loss-trigger-reads-stale-layout`

## Cause
Three readers of SQL accepted whatever they could not read.

## Fix
They are deleted. A few exact forms count as proof, and all else needs its owner's declaration. [The decision](../proof-or-declaration.md) has the options, the cost and the tests.
