# An import into an empty table got `08007`

**Found by** a tester, a model. With no fault, 30,000 rows into a group's table that was empty at `start` took 13 to 19 s, and the port said that the new store did not answer. This was never released.

**Cause.** The statement that stores row images is planned once. The table had been analyzed while empty, so the planner put it on the outside of the join, and read all of it for each part.

**Fix.** Each key first finds its row's place in a subquery that the planner cannot reorder, and the update or delete goes by that place. It costs a second look at each row, which was not timed.

**Test.** `RowImagesTest.aTableThatWasEmptyWhenItsPlanWasMadeIsNotReadWholeForAFewRows` counts the index entries that six changes read: 4,003 before, and under 20 now.
