# Two outside checks that now end in a refusal

Both passed on 0.6, and fail since a refusal was added. In each case the check is wrong, and the product is not.

## `api-canary-refuses-drawn-ids`
It splits a table with a `bigserial` in two, and wants inserts to work through both names unless the canary is refused. It now fails in its set-up, at `start`.
Two new shards cannot both go on where the old sequence was, so the ids must jump, and [a jump needs a declaration](one-rule-for-sequences.md). The check makes none.

Its replacement, `api-canary-declared-ids`, first requires that refusal, and runs the `COMMENT` that the refusal prints. From there on it is the same text, with the same 80 inserts.

## `loss-held-disk-not-refilled`
It puts the old store back to a disk from before a detach, and wants the earlier write served within 30 s with no command. Nothing was written after the detach, so that would be right there.
But the disks and the log are just the same if something was, and then the product would serve an older value in silence. The only witness of that was [inexact, and is deleted](doubtful-disks.md).

Its replacement, `loss-held-disk-waits-for-start`, has the same history. It requires that no read is answered for those 30 s, and that `status` names `start`. After `start` it wants the same write within the same time.
`DetachesTest.aDiskFromBeforeTheDetachWaitsForTheOperatorAndIsThenGivenWhatTheNewStoreHas` asks the same of the controllers.
