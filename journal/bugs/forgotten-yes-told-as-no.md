# A commit that both stores had was told to retry
Status: fixed

## Who found it
An independent tester (a model). The reply to a prepared transaction's landing was lost, and its client got `40001`. The retry applied it twice.

## Cause
The resolver committed it, and the next mark trimmed the old store's yes. The holder's late question then got a no. The model lets a holder pass on such a no only if its own rollback succeeds, and routed writes kept to that. The port took a failed `ROLLBACK PREPARED` for success.

## Fix
If the resolver was first, the port asks the new store what became of the transaction, in the session that prepared it. It tells the old store's word only if the two agree, and otherwise `08007`. That also ends a needless `08007` after a yes.

The other option was to answer "unknown" below the highest id that was trimmed. Ids do not land in order, so many a commit that can be shown to have failed would be unknown, and the resolver would need an exception.

## Test
`HolderTest.aDecisionIsToldOnlyIfTheResolverHasDoneTheSame`. The model's `commit-gone-is-refused` is the old behaviour.
