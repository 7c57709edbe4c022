# A move passed an earlier extension, another foreign table and other `lc_*` settings

**Found by** a model, by reading `environment.sql`.

**How it showed.** `start` was accepted, so queries would have answered otherwise after cutover.

**Cause.** The description of a store had none of them.

**Fix.** It has, so `plan`, `start` and `cutover` refuse until they agree. A later version of an extension passes, since a move to a later release of PostgreSQL often cannot avoid one. A foreign server's address may differ.

**Test.** `EnvironmentsTest.planRefusesAnEarlierExtensionAnotherForeignTableAndOtherFormats`.

**Reasoned and not built.** The same comparison at contract and rollback. Contract changes nothing for a session, so it would only refuse the new store's own tuning. A rollback must not be refused, and to carry a role's settings or powers takes rights that our role need not have.
