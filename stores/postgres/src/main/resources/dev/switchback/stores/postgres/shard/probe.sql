-- What the throttle can learn of the writes that pass no agent.

-- name: probe
-- A small write, which returns the mean age in nanoseconds of the applications' writing statements under way.
-- One of over a second is a batch job. A role sees other roles' statements only with pg_read_all_stats.
UPDATE ${state}.probe SET at = now()
RETURNING (SELECT greatest(0, extract(epoch FROM avg(clock_timestamp() - query_start)) * 1e9)::bigint
           FROM pg_stat_get_activity(NULL)
           WHERE state = 'active' AND backend_xid IS NOT NULL AND backend_type = 'client backend'
             AND application_name NOT LIKE 'switchback%' AND query_start > now() - interval '1 second'
             AND datid = (SELECT oid FROM pg_database WHERE datname = current_database()))
