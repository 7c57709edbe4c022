# After `start` of a detached move, writes had one copy until the whole backlog had landed
Status: fixed. It was among [those with no safe fix known](no-safe-fix-known.md).

## Cause
A catch-up sent the backlog while the old store was still alone, then posted writes again, and sent what had been written meanwhile. The first pass reads every version since the move began.

## Fix
The old store posts first, and one pass follows. The time with one copy no longer grows with the backlog: it ends when the mirror is attached, as after a first `start`. A suspension ends in the same way.

A live write may now reach the new store before a record that it depends on. It is then a misfit, which is a second copy, and [is stored at the pass's end](traded-values-were-misfits.md).

## The two objections
- *A restore can bring a write back without those that it was made from.* True, if the old disk is lost during the catch-up. But those had one copy by the operator's choice, and the alternative was to lose the later write as well. A pass that was cut short always left such a mixture.
- *An earlier release's agent that finds the old store posting sends only that epoch's writes.* The model's mutant `no-backlog` shows the loss. Such an agent refuses this release's functions, so only while the store has earlier ones is the backlog also sent beforehand.

## Test
`CatchUpTest.aWriteHasTwoCopiesBeforeTheBacklogOfADetachHasLanded` locks a row of the backlog in the new store. It failed without the fix.
It replaces `LastCopyLostTest.aWriteBeforeTheCatchUpHasTwoCopies`, which wrote while no catch-up had been ordered, when the new store may be down.
