# A group's `amend` refuses a foreign key that is added again under its name
Status: open.

**Found by** a model that tested applications' own migrations in a move.

**How it shows.** After `DROP CONSTRAINT author, ADD CONSTRAINT author ... ON DELETE CASCADE`, `amend` exits 3 and cutover stays blocked. Under another name the key passes. Nothing is lost.

**Cause.** `AnnexPlanner` takes a key for planned if its table and name are. So the change is treated as a dataset's rebuilt rule, and `CarriedRule` carries no foreign key.

**What a fix needs.** This was traced by reading, and not built. Comparing definitions in the planner is not enough, because three more places know a key by its name alone:

- `late_keys` keeps the first of two namesakes, so the new store would get the earlier action;
- the drop is noted in `carried`, and `lacking_keys` then leaves the name out, so it would get no key at cutover;
- `MoveEnding` takes every statement that adds a dropped name out of contract's script.

Each would turn a refusal into a missing or wrong key. They need the number of the amendment that brought a key, to compare with that of the drop.

**Test.** `GroupAmendTest.aForeignKeyThatIsAddedAgainUnderItsNameIsCarried`, which is expected to fail.
