# R2DBC was taken for pgjdbc
Status: fixed. Found by a review of its source.

pgjdbc was known by three keys of its login, and R2DBC sends all three, so it was shown invented numbers of tables after a handoff. It spells the encoding `utf8`, and pgjdbc `UTF8`, which now tells them apart.
`OrdinaryWorkTest.r2dbcIsNotTakenForPgjdbc` has the two logins. No R2DBC client was run.
