# Torturing the port and the holders of a commit

**Problem.** Torture's SQL was two programs that ran one statement at a time on one plain table. The port's risks lie elsewhere: transactions of several
statements and records, savepoints, isolation levels, and users' triggers that must fire once. And the new commit has one moment that matters, between the old
store's yes and the new store's commit. It lasts about a millisecond, so a random fault almost never falls in it.

## A history that needs no search

The record API's checker takes its order from versions, which SQL does not show.

| Option | Fault |
|---|---|
| A bank whose total must balance | It finds a torn transaction, but neither a lost one nor a stale read. |
| A revision column, as the leave requests have | It orders one row. It cannot say which transactions a state is made of, so a write in doubt excuses too much. |
| Each write appends its ticket to the logs of two wallets (built) | Logs grow through a run, so the rate is kept to a few writes a second for each wallet at most. |

A wallet's last log is its whole history. Whatever anyone saw must be a beginning of it, a ticket is in both of its wallets or in neither, and one that was
refused is nowhere, not even for a moment in a store's tables. No write in doubt excuses anything.

All else in a wallet follows from its log: a `BEFORE` trigger counts revisions, an `AFTER` trigger on a partitioned table counts coins, a coin moves between
partitions, and old pockets go by a cascade. Every reading checks that in the same statement. So a trigger that also fires at a landing shows at the next look.

The wallets have two servers of their own. On another move's servers, that move's lost disks would have taken the wallets' only copy while they were detached.

## Striking a holder

The relays already see each request. A third series waits for the words of a landing, lets it pass, and kills or pauses the caller before the reply is delivered.
It was first going to be one more step of the second series. But that draws among messages, and landings outnumber cutovers by thousands, so they would have taken its turns.

## The rule that came back

While writes were undone, the checker had to allow a write that got 503 in a reading of the new store, and a version that no write made. Both allowances are
deleted. `when_down: wait` is a move's default, so two seeds of three now have it, where one of five did.
