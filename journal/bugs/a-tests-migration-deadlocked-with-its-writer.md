# A test's Django migration deadlocked with its own writer

**Found by** `DeployIT.djangoMigratesUnderTrafficAndTheOldStoreAloneHasItAll`, whose writer got `40P01` in one whole run.

**Cause.** Its last migration updates ten customers and then alters their table. The writer locks one of 300 customers at a time. If that is one of the ten, and it comes between those two statements, each waits for the other.
The same two transactions deadlock on plain PostgreSQL 15, with the same victim and context; we ran them. So the test asked for what no database gives.

**Change.** The writer keeps to the other 290 customers. The migrations and every assertion are as they were.

**What remains the product's.** A deploy waits for every open transaction, and not only for those that use the table that it alters. So, by reading, it also deadlocks where plain PostgreSQL would not: when it locks rows of one table and then alters another. That is a known issue.

A model that did not write the change read it, and agreed. Only the contention on those ten rows is lost, and no other of the migrations locks a row before its first schema change.
