# Transactions were cut by size
Status: fixed. Checks: `core-batch-kept-in-part`, `loss-audit-sees-only-the-sum`, `loss-large-record-stops-link`

## Who found it
Independent testers (models).

## How it showed
- Before cutover a batch of 3 MB got 504. The old store died and was restored, and only some of its records stayed.
- After cutover an audit trigger that stayed recorded only some of a transaction's 20 updates of a 300 kB record.
- One record of 90 MB stopped all writes of its link.

## Cause
Each bound on a parcel was met by silently sending less. `take` cut the old store's outbox by key, the steps simply ended at 2 MB, and nothing bounded one record.

## Fix
| Bound | Now |
|---|---|
| A backlog's parcel | It takes the rest of each transaction that it touches, and of those that share a record with that, up to 20,000 records or 16 MB. So does a record that goes ahead. A larger one went in parts, until there were [deposits](../depositing-a-backlog.md). |
| The steps | 8 MB. Past that the parcel says so, and an old store with a trigger of its own refuses it with `54000`. |
| One record, written by SQL in the old store | 32 MB of text, or `54000` before the commit |

## Options
- Grouping the whole outbox into units for each parcel, as the new store did, is quadratic in a backlog. An index on the xid lets a parcel look only at its own transactions.
- Passing over a huge record would leave an entry that no drain gets past. Keeping it as a misfit would acknowledge it with one copy.
- Measuring the record at each write would cost a child row as much as all its siblings. It is measured if the statement wrote over 64 kB as stored, and at every 64th version.

## What is left
A record that was too large before the move still stops its link's copy.

## Test
`ParcelBytesTest.aTransactionThatOneParcelCanHoldIsNeverCut` and `noWriteLeavesARecordThatNoAgentCouldHold`; `WholeTransactionTest.aTriggerThatStaysSeesEachStatementOrTheTransactionIsRefused`.
