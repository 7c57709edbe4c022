-- What an agent asks a database five times a second, once for all of its datasets that nobody is looking at.

-- name: server
-- While the snapshot stays the same no transaction has ended, so no table and no catalog has changed. Crash recovery keeps the
-- start time, and a pooler hides the broken connection, but the statistics begin again.
-- The server parses a prepared statement again once a relation that it names has been altered, or any schema has, and 'now' is
-- the time of that parsing. So this costs the same however many relations there are. Functions are few, and are read.
SELECT pg_current_snapshot()::text,
       concat_ws(' ', CASE WHEN ARRAY[${relations}]::regclass[] IS NOT NULL THEN 'now'::timestamptz END,
                 (SELECT sum(hashtext(concat(xmin, ctid))) FROM pg_proc WHERE oid = ANY (${functions}::oid[]))), (extract(epoch FROM pg_conf_load_time()) * 1000000)::bigint,
       concat_ws(' ', pg_postmaster_start_time(), pg_stat_get_bgwriter_stat_reset_time(), current_database(), current_setting('transaction_read_only')),
       ${run}, pg_snapshot_xmin(pg_current_snapshot())::text::bigint, current_setting('synchronous_standby_names') <> ''

-- name: subjects
-- A row if the facts have been read to the end, and no table is missing.
SELECT top::text[] AS top, objects::text[] AS objects, tables::text[] AS tables, (with_columns || top)::text[] AS with_columns, others::text[] AS others,
       words::text[] AS words, ARRAY(SELECT (parse_ident(name))[1] FROM unnest(${schemas}) name) AS schemas, array_remove(ARRAY[to_regnamespace(${feedName})::oid], NULL)::text[] AS feeds,
       ARRAY(SELECT oid::text FROM pg_proc WHERE oid = ANY (others) AND pronamespace::regnamespace::text !~ '^"?switchback' ORDER BY oid) AS functions
FROM ${code}.reading r,
     LATERAL (SELECT ARRAY(SELECT to_regclass(name)::oid FROM ${state}.state, unnest(tables) name) AS top) t,
     LATERAL (SELECT coalesce(array_agg(id) FILTER (WHERE relkind IN ('r', 'p')), '{}') AS tables,
                     array_agg(id) FILTER (WHERE relkind IN ('c', 'S') OR relkind IN ('i', 'I') AND NOT relispartition) AS with_columns,
                     coalesce(array_agg(id) FILTER (WHERE c.oid IS NULL), '{}') AS others
              FROM unnest(r.objects) id LEFT JOIN pg_class c ON c.oid = id) kinds
WHERE confirmed AND settled IS NOT NULL AND array_position(top, NULL) IS NULL
  -- No subject would tell of a table that joins a group.
  AND to_regproc(${codeName} || '.group_tables') IS NULL

-- name: catalog
-- A sum over the catalog's rows for each subject, and one under the empty name for what concerns all. It locks no table of a dataset.
-- The parameters stay out of the planner's sight, or it would plan again at each call.
WITH given AS MATERIALIZED (
  SELECT ?::text[]::oid[] AS top, ?::text[]::oid[] AS objects, ?::text[]::oid[] AS tables, ?::text[]::oid[] AS with_columns, ?::text[]::oid[] AS others,
         ?::text[]::name[] AS words, ?::text[]::name[] AS schemas, ?::text[]::oid[] AS feeds)
SELECT subject, sum(hashtextextended(version, 0) >> 20)::bigint FROM (
${catalogRows}
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_class WHERE oid = ANY (${objects})
  UNION ALL SELECT refobjid::text, objid::text FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND refobjid = ANY (${top})
  UNION ALL SELECT nspname::text, concat(xmin, ctid) FROM pg_namespace WHERE nspname = ANY (${schemas})
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_publication
  UNION ALL SELECT prrelid::text, concat(xmin, ctid) FROM pg_publication_rel WHERE prrelid = ANY (${tables})
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_publication_namespace
  UNION ALL SELECT srrelid::text, srsubid::text FROM pg_subscription_rel WHERE srrelid = ANY (${tables})
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_event_trigger
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_db_role_setting
  UNION ALL SELECT '', concat(oid, rolsuper, rolbypassrls, rolinherit) FROM pg_roles WHERE rolsuper OR rolbypassrls OR NOT rolinherit) r(subject, version)
GROUP BY subject

-- name: catalog_rows
-- Also for a dataset's catalog_mark. A row's place tells apart two changes in one transaction.
            SELECT relname::text, oid::text FROM pg_class WHERE relname = ANY (${words}) AND relnamespace::regnamespace::text !~ '^"?switchback'
  UNION ALL SELECT attrelid::text, concat(xmin, ctid) FROM pg_attribute WHERE attrelid = ANY (${withColumns}) AND attnum > 0
  UNION ALL SELECT adrelid::text, concat(xmin, ctid) FROM pg_attrdef WHERE adrelid = ANY (${withColumns})
  UNION ALL SELECT conrelid::text, concat(xmin, ctid) FROM pg_constraint WHERE conrelid = ANY (${tables})
  UNION ALL SELECT contypid::text, concat(xmin, ctid) FROM pg_constraint WHERE contypid = ANY (${others})
  UNION ALL SELECT indrelid::text, concat(xmin, ctid) FROM pg_index WHERE indrelid = ANY (${tables})
  UNION ALL SELECT tgrelid::text, concat(xmin, ctid) FROM pg_trigger WHERE tgrelid = ANY (${tables})
  UNION ALL SELECT polrelid::text, concat(xmin, ctid) FROM pg_policy WHERE polrelid = ANY (${tables})
  UNION ALL SELECT ev_class::text, concat(xmin, ctid) FROM pg_rewrite WHERE ev_class = ANY (${top})
  UNION ALL SELECT stxrelid::text, concat(xmin, ctid) FROM pg_statistic_ext WHERE stxrelid = ANY (${tables})
  UNION ALL SELECT inhparent::text, concat(xmin, ctid) FROM pg_inherits WHERE inhparent = ANY (${tables})
  UNION ALL SELECT inhrelid::text, concat(xmin, ctid) FROM pg_inherits WHERE inhrelid = ANY (${top})
  UNION ALL SELECT seqrelid::text, concat(xmin, ctid) FROM pg_sequence WHERE seqrelid = ANY (${withColumns})
  UNION ALL SELECT objoid::text, concat(xmin, ctid) FROM pg_description WHERE objoid = ANY (${objects})
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_proc WHERE oid = ANY (${others})
  UNION ALL SELECT proname::text, oid::text FROM pg_proc WHERE proname = ANY (${words}) AND oid >= 16384 AND pronamespace::regnamespace::text !~ '^"?switchback'
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_type WHERE oid = ANY (${others})
  UNION ALL SELECT enumtypid::text, concat(xmin, ctid) FROM pg_enum WHERE enumtypid = ANY (${others})
  UNION ALL SELECT oid::text, concat(xmin, ctid, pg_collation_actual_version(oid)) FROM pg_collation WHERE oid = ANY (${others})
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_namespace WHERE oid = ANY (${others})
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_extension WHERE oid = ANY (${others})
  UNION ALL SELECT oid::text, concat(xmin, ctid) FROM pg_operator WHERE oid = ANY (${others})
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_cast WHERE oid >= 16384
  UNION ALL SELECT '', concat(xmin, ctid) FROM pg_auth_members WHERE ${rolesMatter}
  UNION ALL SELECT refobjid::text, objid::text FROM pg_depend
            WHERE (refclassid, classid) = ('pg_namespace'::regclass, 'pg_proc'::regclass) AND refobjid = ANY (${feeds})

-- name: glance_at_mirror
-- What plain SQL, a shadow read or another agent can change in a look at a migration that has no faults.
SELECT concat_ws(' ', (SELECT xmin FROM ${state}.state), (SELECT xmin FROM ${state}.mirror), (SELECT bool_or(open) FROM ${state}.fences),
                 EXISTS (SELECT FROM ${state}.misfits), EXISTS (SELECT FROM ${state}.differences),
                 (extract(epoch FROM clock_timestamp()) * 1000)::bigint - (SELECT last_value FROM ${state}.old_layout_written_at) < ${quietMillis})

-- name: glance_at_links
-- The same at one end of a move, for all of its links there. Only a look forgets the writers.
SELECT concat_ws(' ', (SELECT built FROM ${move}.move),
                 ARRAY(SELECT concat_ws(' ', readmit, reconciling, round, verified_round, verdict_fingerprint,
                                        EXISTS (SELECT FROM ${move}.misfits WHERE link = l.link),
                                        EXISTS (SELECT FROM ${move}.differences WHERE link = l.link))
                       FROM ${move}.links l ORDER BY link),
                 (SELECT sum(hashtextextended(concat(epoch, authority, alone, declined, boot), slice)) FROM ${move}.fences),
                 ARRAY(SELECT DISTINCT who FROM ${move}.writers WHERE at >= now() - interval '5 seconds' ORDER BY 1 LIMIT 10))
