# A valid write beside a large transaction was acknowledged as a misfit

**Found by** a tester, a model. A batch gave up 60,000 unique values, and another client took two of them. It was answered while the new store's table had neither row, for 3.4 s. A recorded run had met it too, with no fault.
Nothing was lost, since a misfit's row holds its record. But a look at the new store showed less than was acknowledged, and a backup of that moment had false misfits.

**Cause.** A deposit lands in parts, in the order of its keys. A record that wants a value from a later part is kept aside as a misfit, and only a slow background round tried it again. In 0.7 that met the records inside the deposit.
Since then small writers may also pass a deposit if they share no row with it, and a unique value ties them just as well.

**Fix.** After a backlog's last part, and before its waiters are answered, the courier tries the link's misfits again. Nobody passes a deposit while the link has a misfit.

**Left.** Only the first 1,000 are tried then. A routed write that goes ahead of a backlog is still answered as a misfit in such a case.

**Cost.** One more question in each round that would let writers pass, and one retry of real misfits after each backlog.

**Tests.** `LargeTransactionTest.aWriteThatTakesAValueWhichItGaveUpIsInTheNewStoreOnceItIsAnswered` failed before. `CourierTest` has the passing.
