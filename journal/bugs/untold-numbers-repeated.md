# Numbers of the last second repeated after a failover or a restore
Status: fixed for standbys and base backups. Open for dumps and cold copies, and for over 1,000 numbers in that second.

## Who found it
It was a known issue.

## How it showed
A transaction drew 10 and wrote no row. The old store was put back before an agent had told the new one, and gave out 10 again.

## Cause
A readmit went 1,000 past the last value that the new store had heard of, but only for a sequence that was behind that value. A disk that was just as far, as a standby's usually is, got no step.

## Fix
The step is also taken if the server has been through recovery, which `pg_last_wal_replay_lsn()` tells. It goes by `nextval`, so it waits for no lock and meets no event trigger. A sequence on loan is left out, or its loan would end.

## Test
`SetSequencesTest.norIsOneThatNobodyHadHeardOfWhenTheOldServerWasRecovered`, which failed without the fix. `norWhenAColdCopyTookItsPlace` is an expected failure.

## Cost
A crash of the old server leaves a gap of up to 1,000 values, where PostgreSQL's own is up to 32. That readmit calls `nextval` as often for each sequence. It was not timed.

## What failed on the way
These were weighed on paper:

| Option | Why not |
|---|---|
| Step at every restart | It would cover cold copies, but each clean restart would leave a gap that plain PostgreSQL does not. |
| Step if the readmit finds that the disk is an earlier one | It finds that only if a record was written since, and this bug needs none. |
| Tell the new store before the number is returned | Only that is exact. Each `nextval` of a transaction that writes nothing would wait for the other store, and direct SQL has no place to wait. |
