# A third writer finds the deadlock between two layouts
Status: the test was stricter than the manual. Seen once, in `PlainSqlIT`, at a load average of about 115. The cause is read from the error, and was not reproduced.

After a cutover, one writer holds an employee's row and mirrors into a pay period. Another holds that pay period and waits for the employee. Our short lock timeout usually
ends this with `40001` before PostgreSQL looks for a deadlock. But a third writer that has queued for the employee for a second looks earlier, finds itself in the cycle, and gets `40P01`.

[The manual](../../docs/sql-during-a-split.md) gives both codes for meeting a writer of the other layout, as it did in 0.4. The test retried only `40001`. It now retries `40P01` too,
from the moment that both layouts have writers. Before that it still allows no failure at all, and it still counts every increment.
That left the lock timeout with no test, so a new one requires `40001` of a lone writer that meets the record held.
