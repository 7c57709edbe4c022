# Large commits ended a router, and a long script got `53200`
Status: fixed

## Who found it
An independent tester (a model). Four commits of 8 MB after cutover ended a router with `OutOfMemoryError`. A query of 15 MB was refused on an idle one, whose limit is 18.

## Cause
A seal's parcel counted only while it was read, and was then held four times over: as Base64, as JSON twice, and as a buffer. A query counted three times, though two of those were one array. Whatever did not fit at once was refused.

## Fix
A large message now reserves room for all of its copies before it is read, until its request is over: three times for a parcel, and twice for a query. Without room it waits, unread, for up to 30 s, and leaves some to small requests.
A landing's JSON is written straight into its buffer, and a query's piece is cut with one copy.

With the router alive, the same commits all got `40001`. An agent never admitted a parcel over 20 MiB as text, and sheds a second large one. It now takes the largest alone, and the port offers a large one again for up to 30 s (`AdmissionTest`, `RoutedDatabasesTest`).

To stream a parcel to the agent would need no room, but a new request between releases. A parcel over a third of the room still gets `54000`.

## Test
`BoundsTest.severalQueriesAtTheLimitTakeTurns` and `aLargeCommitCountsUntilItHasLandedAndTheNextWaitsForItsRoom`.
