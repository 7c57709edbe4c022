-- What an agent runs on a shard outside the data path.

-- name: begin_look
WITH rebooted AS (
  INSERT INTO ${state}.boot AS b SELECT WHERE NOT EXISTS (SELECT FROM ${state}.boot WHERE started_at = pg_postmaster_start_time())
  ON CONFLICT (only_row) DO UPDATE SET token = excluded.token, started_at = excluded.started_at, admitted = false
  WHERE b.started_at <> excluded.started_at)
SELECT nextval(${looks})

-- name: installed
SELECT s.format, s.epoch, s.layout, s.generation, s.tables, s.fields, s.expansion, m.layout AS mirror, coalesce(m.attached, false) AS attached,
       (SELECT admitted FROM ${state}.boot WHERE started_at = pg_postmaster_start_time()) IS TRUE AS admitted,
       to_regnamespace(${moveName}) IS NOT NULL AS moving
FROM ${state}.state s LEFT JOIN ${state}.mirror m ON true

-- name: routes
SELECT epoch, authority FROM ${state}.fences ORDER BY slice

-- name: look
SELECT (SELECT to_json(i) FROM (${installed}) i) AS installed,
       b.token AS boot,
       (SELECT json_agg(r) FROM (${routes}) r) AS routes,
       (SELECT bool_or(open) FROM ${state}.fences) AS open,
       -- Reading the catalog is most of a look's cost, so each of these does it only where its answer is used.
       CASE WHEN m.layout IS NOT NULL THEN s.shape IS DISTINCT FROM ${code}.shape() END AS shape_changed,
       CASE WHEN m.layout IS NULL THEN ${outdated} END AS outdated,
       CASE WHEN m.verdict_fingerprint IS NOT NULL THEN m.verdict_fingerprint <> ${code}.fingerprint() END AS verdict_void,
       m.verdict_fingerprint = '' AS verdict_struck,
       m.built, m.round, m.verified_round, m.total_records,
       r.copied, r.copied_records, r.verified_records,
       ${misfits} AS misfits, ${differences} AS differences,
       (extract(epoch FROM clock_timestamp()) * 1000)::bigint - (SELECT last_value FROM ${state}.old_layout_written_at) AS old_layout_quiet_millis,
       ${replicaLag} AS replica_lag_millis
FROM ${state}.state s
JOIN ${state}.boot b ON b.started_at = pg_postmaster_start_time()
LEFT JOIN ${state}.mirror m ON true,
(${totals}) r

-- name: flagged
-- From PostgreSQL 16 on, the DISTINCT of one aggregate reorders the input of the others, so the keys state their order.
(SELECT json_build_object('count', count(*), 'keys', coalesce((array_agg(label ORDER BY place))[:20], '{}'), 'reasons', coalesce((array_agg(DISTINCT reason))[:4], '{}'))
 FROM (SELECT *, row_number() OVER () AS place
       FROM (SELECT label, ${reason} AS reason FROM ${rows} ORDER BY ${order} LIMIT ${countLimit}) first_rows) some_rows)

-- name: replica_lag
(SELECT (extract(epoch FROM max(replay_lag)) * 1000)::bigint FROM pg_stat_replication)

-- name: outdated
-- The tables have been altered, or the functions are from a release that had no entry for wrapped SQL.
(SELECT shape IS DISTINCT FROM ${code}.shape() OR to_regnamespace(${sqlName}) IS NULL FROM ${state}.state)

-- name: describe_code
UPDATE ${state}.state SET generation = ${generation}, tables = ${tables}, fields = ${fields};

-- name: seal_code
UPDATE ${state}.state SET shape = '', triggers = (SELECT count(*) FROM ${code}.triggers);

-- name: unlog_boot
-- This and the next must come just before a commit. If a server crashes right after an unlogged table's creation has been
-- rolled back, its recovery fails with "could not create file".
ALTER TABLE ${state}.boot SET UNLOGGED;

-- name: unlog_writers
ALTER TABLE ${move}.writers SET UNLOGGED;

-- name: make_ballast
-- Space for the way back: a rollback makes the old layout's functions before it can drop a copy that has filled the disk. It is a
-- materialized view, which no publication sends and no dump holds the rows of. It lies with the catalog, and is no larger than the tables.
SET LOCAL default_tablespace = '';
EXECUTE format('CREATE MATERIALIZED VIEW IF NOT EXISTS %s.ballast AS SELECT repeat(''x'', 1000) AS weight FROM generate_series(1, %s)', ${stateName}, (
  SELECT least(4000, coalesce(sum(pg_total_relation_size(coalesce(relid, to_regclass(name)))), 0) / 1000)::integer
  FROM ${state}.state, unnest(tables) name LEFT JOIN pg_partition_tree(to_regclass(name)) ON true));

-- name: if_behind_least_epoch
-- A write must not get an earlier epoch than reads show.
DO $switchback$ BEGIN
  IF (SELECT epoch FROM ${state}.least_epoch) > (SELECT min(epoch) FROM ${state}.fences) THEN
    EXECUTE ${statement};
  END IF;
END $switchback$;

-- name: shed_ballast
ALTER MATERIALIZED VIEW IF EXISTS ${state}.ballast SET SCHEMA ${oldCode};

-- name: forget_flagged
TRUNCATE ${state}.misfits, ${state}.differences;

-- name: forget_mirror
DELETE FROM ${state}.mirror;
DELETE FROM ${state}.ranges;
UPDATE ${state}.state SET expansion = NULL, layout = ${layout};

-- name: hand_back
UPDATE ${state}.fences SET authority = ${layout}, open = false;

-- name: cut_over
SELECT bool_and(authority = ${layout}) FROM ${state}.fences

-- name: require_verdict
-- It runs before the lock and again under it. By then the next functions may stand ready, which know nothing of the
-- migration's facts, so those are taken to be as before only if the catalog is.
DO $switchback$
DECLARE
  _stands boolean;
BEGIN
  IF to_regnamespace(${oldCodeName}) IS NOT NULL THEN
    IF (SELECT ${oldCode}.catalog_mark(objects, words) FROM ${oldCode}.reading) <> current_setting('switchback.catalog_mark') THEN
      RAISE lock_not_available USING MESSAGE = 'the tables were altered while contract waited for its lock';
    END IF;
    _stands := ${code}.verdict_holds_for(current_setting('switchback.fingerprint'));
  ELSIF to_regclass(${codeName} || '.reading') IS NULL THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'the functions of an earlier release have yet to be replaced';
  ELSE
    SELECT ${code}.verdict_stands() INTO _stands
    FROM ${code}.reading, set_config('switchback.catalog_mark', ${code}.catalog_mark(objects, words), true) mark,
         set_config('switchback.fingerprint', ${code}.fingerprint(), true) noted;
  END IF;
  IF NOT _stands OR EXISTS (SELECT FROM ${state}.fences WHERE authority <> ${layout}) THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = 'the verdict no longer stands, so nothing was dropped; run verify or repair';
  END IF;
  IF ${strays} THEN
    RAISE SQLSTATE 'SB409' USING MESSAGE = 'an old table has rows with a null record key, so nothing was dropped; move or delete them';
  END IF;
END $switchback$;

-- name: replace_identity_sequence
-- An identity column's sequence cannot change owner, so a plain one takes over its name, its place and its grants.
DO $switchback$
DECLARE
  _name text := ${sequenceName};
  _old record;
  _grant record;
BEGIN
  SELECT * INTO _old FROM pg_sequence JOIN pg_class ON oid = seqrelid WHERE oid = _name::regclass;
  EXECUTE format('ALTER SEQUENCE %s RENAME TO %I', _name, 'switchback_replaced_' || _old.oid);
  EXECUTE format('CREATE SEQUENCE %s AS bigint INCREMENT %s CACHE %s %s', _name, _old.seqincrement, _old.seqcache,
                 CASE WHEN _old.seqincrement > 0 THEN 'MINVALUE ' || _old.seqmin ELSE 'MAXVALUE ' || _old.seqmax END);
  EXECUTE format('SELECT setval(%L, last_value, is_called) FROM %s', _name, _old.oid::regclass);
  EXECUTE format('ALTER SEQUENCE %s OWNER TO %s', _name, _old.relowner::regrole);
  FOR _grant IN SELECT * FROM aclexplode(_old.relacl) LOOP
    EXECUTE format('GRANT %s ON SEQUENCE %s TO %s', _grant.privilege_type, _name,
                   CASE WHEN _grant.grantee = 0 THEN 'PUBLIC' ELSE _grant.grantee::regrole::text END);
  END LOOP;
END $switchback$;

-- name: misplaced
SELECT concat_ws('/', ${key}) FROM ${table} t WHERE ${shard} <> ${index} LIMIT 5

-- name: has_unvalidated_rules
SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = ?::regclass AND NOT convalidated)

-- name: fill_shadow
INSERT INTO ${shadow} (${columns}) OVERRIDING SYSTEM VALUE
SELECT ${columns} FROM ${table} t WHERE (${key}) IN (SELECT ${rootKey} FROM ${root} t ORDER BY ${rootKey} LIMIT ${sample});

-- name: rehearse
CREATE FUNCTION ${code}.rehearse() RETURNS json LANGUAGE plpgsql ${pinned} AS $switchback$
DECLARE
  _keys ${code}.key[] := ${code}.keys_between(NULL, NULL, ${sample});
  _began timestamptz := clock_timestamp();
BEGIN
  PERFORM ${code}.mirror_forward(_keys, ${code}.load_old(_keys));
  RETURN json_build_object(
    'records', cardinality(_keys),
    'seconds', extract(epoch FROM clock_timestamp() - _began),
    'bytes', (SELECT coalesce(sum(greatest(pg_total_relation_size(coalesce(relid, name)) - 8192, 0)), 0) FROM unnest(${newTables}) name LEFT JOIN pg_partition_tree(name) ON true),
    'misfits', ARRAY(SELECT label FROM ${state}.misfits ORDER BY ${keyNames}),
    'reasons', ARRAY(SELECT DISTINCT reason FROM ${state}.misfits LIMIT 3),
    'unstable', ARRAY(SELECT ${code}.label_of(key) FROM (SELECT unnest(_keys) AS key) k WHERE ${code}.diagnose(key) IS NOT NULL));
END $switchback$;

-- name: disarmed
SELECT triggers <> (SELECT count(*) FROM ${code}.triggers WHERE armed) AND shape = ${code}.shape() FROM ${state}.state
