# A commit that lost its holder was completed without its notifications
Status: fixed

## Who found it
The README admitted it, from [the design of the seal](../sealing-a-commit.md).

## How it showed
After cutover, a transaction wrote a row and notified. Its router died once the old store had the row, so the new store rolled it back and was given the row again. A worker that waited for that notification never woke.

## Cause
A roll forward copies rows. No function of PostgreSQL's shows a transaction's pending notifications, and one that has any cannot be prepared.

## Fix
PostgreSQL can also lose a commit's notifications, in a crash, but then its listeners lose their connections and know to look again. The port now does the same. An idle session that listens enters its store again every 3 s,
and ends with `57P01` if the count of completed commits has grown.

## Test
`HolderTest.aCommitThatIsCompletedWithoutItsNotificationsEndsThoseWhoListen`, with a stand-in for the count. `aListenerHearsEverythingWhileNoCommitIsLost` holds that entering again drops nothing. It was not run on a fleet.

## Cost
From cutover until contract, three small queries every 3 s for each idle listener. Any lost commit ends all of that server's listeners, whether it had notified or not.

## In 0.7
A lost commit that a readmit completes is counted too, and [direct sessions are ended where the application notifies](../running-it-once.md#lost-notifications) (`IdleSessionsTest`).
