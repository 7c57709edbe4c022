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
