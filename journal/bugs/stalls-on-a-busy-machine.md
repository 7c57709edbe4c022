# Requests stall for seconds on a busy machine
Status: open. Row: H9. Checks: none

## Who found it
The project's own scenarios, when they ran beside other work on 32 cores at load averages of 150 to 300.

## How it showed
`ReshardIT` once had writes alone stall for 2.4 s, and 66 got 504. `OpenTransactionIT`, `BadInputIT`, `SearchSuspensionIT` and `RollingUpgradeIT` have had requests fail after 3 to 10 s.

## Cause
Not shown. What is known:
- It is not the disk, or a pause of the whole machine. For over an hour at such loads, a probe synced 8 kB every 50 ms, and no sync or sleep took half a second. That hour had stalls of 4.3 and 6.4 s.
- The stall of 6.4 s was of the third release's programs, before any node had been upgraded. So it is older than the fourth release's fixes.
- 2.4 s is `PatientStep.LAST_RESORT`, the longest that a step waits for its lock on a slow machine, with writers behind it. The run's logs are gone, so that is only a likeness.
- A move's last step [took a second lock](steps-took-a-second-lock.md), which stalled a lone writer for up to 2.5 s at a time. That is fixed.

## Fix
None. No test's limit was eased.

## Test
None.
