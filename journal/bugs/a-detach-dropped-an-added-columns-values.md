# The end of a detached move dropped an added column's values

**Found by** a tester (a model) that used the product as a DBA would.

**How it showed.** After cutover a column was added to the new store, and filled through the port. That store was lost before `amend`. `rollback --all --detach` exited 0, and the values were gone.

**Cause.** The old store had them as text, in the move's table `added`. The steps that drop a store's tables saved what had no other copy. The step that drops the move's schema from the store that stays did not.

**Fix.** That step, and `free_this_copy()`, first copy them to the kept rows, each with its row's key. Nulls are left out, and so are values that an amendment has carried. `free_this_copy()` also used to drop the kept rows themselves.

**What was not done.** To put them into a column of the same name would be a guess. Only the lost store knew whether its column had been dropped and added again, and then the old values would come back unasked.

**Cost.** A scan of that table, which is empty in most moves. Values of a column that was dropped again before any `amend` are kept too.

**Test.** `AfterTheEndTest.theValuesOfAColumnThatOnlyALostNewStoreHadAreKept`, and `butNotOnceAmendHasCarriedThem`.
