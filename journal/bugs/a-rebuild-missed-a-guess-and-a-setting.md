# A rebuild missed a guess and a setting, and a write barred its rollback

**Found by** testers, which are models: `driver-rebuild-guesses-another-type`, `driver-second-rollback-leaves-settings`, and a script for the third.

| It showed as | Cause | Fix |
|---|---|---|
| A search by price had 10 hits before the cutover and none after. | A live write with a whole price reached the new layout before the copy, so it guessed a long where the serving one had a float. The gate passed over all that the serving layout had at `start`, and trusted the plan's sample. | The gate refuses a guess that differs, unless the plan decides the field, its sample showed that very guess, or the difference is declared. |
| A second rollback left a changed setting behind. | What the first rollback had written in the old layout counted as a change by the team, which won. | That exception is deleted. A setting that was changed in the new layout always goes back, so searches answer as just before. |
| One write with a new key in a JSON column refused the rollback. This was never released. | A guessed field that only the new layout had counted as made by hand, though only its documents have that column. | It counts only if both layouts get the same documents. |

**Not chosen.** Making the new layout with the serving one's guesses would spare the refusal, which comes only after the copy. But a plan that changes a template or a document wants fresh guesses, and nothing says which fields those touch.

**Left.** A setting that one rollback has passed back stays in the old layout if it is later reset in the new one. To tell that from a change by the team needs a record of what was passed.

**Tests.** In `ServingDefinitionTest`, each of which failed before: `soDoesOneThatTheServingLayoutHadGuessedBeforeTheStart`, `soDoesASecondRollback` and `aFieldThatOnlyTheNewLayoutsDocumentsBringStopsNoRollback`.
The test of the first rollback had asserted the deleted exception. It now asserts the new layout's value there, and that a setting which only the old one was given stays.
