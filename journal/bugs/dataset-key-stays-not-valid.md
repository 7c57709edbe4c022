# A dataset's foreign key stayed `NOT VALID` after contract

**Found by** `TwinIT`, on seeds 13 and 19.

**How it showed.** The last schema differed from the plain database's.

**Cause.** Only a group's design listed its keys for validation.

**Fix.** Every design does. A move that 0.5 planned keeps its design, and so its `NOT VALID`.

**Test.** `LateKeysTest.contractValidatesThoseOfADataset`.

**Cost.** A scan for each such key after contract, which holds up no writer.
