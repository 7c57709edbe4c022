-- name: bounded
-- Fails the call, and so undoes its writes, before the server sends more than the agent has room for. Plain SQL can
-- raise an error only by causing one. The cast depends on the row, or the planner would try it at once.
SELECT n, outcome, epoch, counter,
       CASE WHEN sum(octet_length(record)) OVER (ROWS UNBOUNDED PRECEDING) > ? THEN ('${marker} ' || n)::integer::text ELSE record END, key
FROM ${call}

-- name: if_there_is_room
-- Likewise for parcels and documents. The error tells how many bytes there are.
CASE WHEN ${bytes} > ? THEN ('${marker} ' || ${bytes})::integer ELSE ${number} END
