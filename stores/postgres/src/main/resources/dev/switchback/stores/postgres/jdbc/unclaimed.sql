-- Transactions of the routers' SQL port, which alone locks a gate in this mode.

-- name: at_the_gate
(SELECT DISTINCT pid, concat(pid, ' ', extract(epoch FROM pg_postmaster_start_time())) AS backend
 FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
 WHERE virtualtransaction = ANY (?::text[]) AND mode = 'RowExclusiveLock' AND granted
   AND relname = 'gate' AND relnamespace::regnamespace::text ~ '^"?switchbackgate_') port

-- name: list
SELECT backend FROM ${atTheGate}

-- name: end
SELECT pg_terminate_backend(pid) FROM ${atTheGate} WHERE backend = ?

-- name: in_the_way
-- Of anybody's. Each queue's first waiter stands for the rest, who may only be waiting for it.
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks),
firsts AS (SELECT DISTINCT ON (locktype, database, relation, transactionid::text, virtualxid, classid, objid) pid
           FROM locks WHERE NOT granted AND waitstart < clock_timestamp() - interval '100 ms'
           ORDER BY locktype, database, relation, transactionid::text, virtualxid, classid, objid, waitstart)
SELECT DISTINCT virtualtransaction FROM locks WHERE pid IN (SELECT unnest(pg_blocking_pids(pid)) FROM firsts)
