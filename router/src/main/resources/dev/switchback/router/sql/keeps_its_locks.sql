-- Whether process $1 is in a transaction that has not failed. One that fails gives its locks up at once.
SELECT EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE pid = sender AND locktype = 'virtualxid')
   AND NOT EXISTS (SELECT FROM pg_catalog.pg_stat_get_activity(sender) WHERE state LIKE '%aborted%')
FROM (SELECT $1::pg_catalog.text::pg_catalog.int4) given(sender)
