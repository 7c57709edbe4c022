-- What a step is about to drop, and no other layout holds, is first copied to a table that outlasts the dataset.
--
-- The agent sends this, so it works on the functions of any release. Each question is a row of (source, reason, condition on t).

-- name: save
DO $switchback$
DECLARE
  _code regnamespace := to_regnamespace(${codeName});
  _own_path text := current_setting('search_path');
  _record_keys jsonb := '{}';
  _row_keys jsonb;
  _arrivals oid[] := '{}';
  _question record;
  _rows text;
  _found boolean;
BEGIN
  FOR _question IN SELECT to_regclass(name) AS source FROM unnest(${tables}) name WHERE to_regclass(name) IS NOT NULL LOOP
    EXECUTE format('LOCK TABLE %s IN %s MODE', _question.source, ${lockMode});
  END LOOP;
  -- The values are kept as text, which needs none of the types that go.
  PERFORM set_config('datestyle', 'ISO, YMD', true), set_config('intervalstyle', 'postgres', true), set_config('extra_float_digits', '1', true);
  IF to_regclass(_code || '.record_keys') IS NOT NULL THEN
    _record_keys := (SELECT jsonb_object_agg(relation, columns) FROM ${code}.record_keys);
    PERFORM set_config('search_path', ${code}.key_path(), true);
  END IF;
  IF to_regtype(_code || '.member') IS NOT NULL THEN
    _row_keys := (SELECT jsonb_object_agg(relation, parts) FROM ${code}.record_keys
                  WHERE columns <@ ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = to_regclass(relation)));
  END IF;
  IF to_regclass(${stateName} || '.arrivals') IS NOT NULL THEN
    _arrivals := ARRAY(SELECT partition FROM ${state}.arrivals WHERE pending);
  END IF;
  FOR _question IN SELECT * FROM (${questions}) q(source, reason, condition) WHERE source IS NOT NULL LOOP
    _rows := format('SELECT jsonb_object(%s) FROM %s t WHERE %s',
      (SELECT format('ARRAY[%s]::text[], ARRAY[%s]::text[]', string_agg(quote_literal(attname), ', ' ORDER BY attnum), string_agg(format('t.%I::text', attname), ', ' ORDER BY attnum))
       FROM pg_attribute WHERE attrelid = _question.source AND attnum > 0 AND NOT attisdropped), _question.source, _question.condition);
    EXECUTE format('SELECT EXISTS (%s)', _rows) INTO _found;
    CONTINUE WHEN NOT _found;
${makeKept}
    EXECUTE format('INSERT INTO %s.rows (source, reason, fields) SELECT $1, $2, * FROM (%s) found', ${keptName}, _rows)
    USING (pg_identify_object('pg_class'::regclass, _question.source, 0)).identity, _question.reason;
  END LOOP;
  PERFORM set_config('search_path', _own_path, true);
END $switchback$;

-- name: make_table
DECLARE
  _reader regrole;
BEGIN
  IF to_regclass(${keptName} || '.rows') IS NULL THEN
    CREATE SCHEMA IF NOT EXISTS ${kept};
    CREATE TABLE ${kept}.rows (
      id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
      at timestamptz NOT NULL DEFAULT now(),
      source text NOT NULL,
      reason text NOT NULL,
      fields jsonb NOT NULL);
    -- It is for the eyes that may read repairs, and for no others, whatever the default privileges say.
    FOR _reader IN SELECT DISTINCT grantee FROM pg_namespace, aclexplode(nspacl) WHERE oid = to_regnamespace(${keptName}) AND grantee <> nspowner LOOP
      EXECUTE format('REVOKE ALL ON SCHEMA %s FROM %s', ${keptName}, CASE _reader::oid WHEN 0 THEN 'PUBLIC' ELSE _reader::text END);
    END LOOP;
    FOR _reader IN SELECT DISTINCT grantee FROM pg_class, aclexplode(relacl) WHERE oid = to_regclass(${stateName} || '.repairs') AND grantee NOT IN (0, relowner)
                     AND privilege_type = 'SELECT' AND has_schema_privilege(grantee, relnamespace, 'USAGE') LOOP
      EXECUTE format('GRANT USAGE ON SCHEMA %s TO %s; GRANT SELECT ON %1$s.rows, %1$s.rows_id_seq TO %2$s', ${keptName}, _reader);
    END LOOP;
    IF (SELECT relrowsecurity FROM pg_class WHERE oid = to_regclass(${stateName} || '.repairs')) THEN
      ALTER TABLE ${kept}.rows ENABLE ROW LEVEL SECURITY;
    END IF;
  END IF;
END;

-- name: going
-- The layout's tables that go. The functions have a type for the columns that storing a record writes in each.
SELECT to_regclass(name) AS source, to_regclass(_code || '.row_' || place - 1) AS stored, _row_keys ->> name AS row_key,
       ARRAY(SELECT attname FROM jsonb_array_elements_text(_record_keys -> name) WITH ORDINALITY part(name, place)
             JOIN pg_attribute ON attrelid = to_regclass(listed.name) AND attname = part.name ORDER BY part.place) AS key
FROM unnest(${installed}) WITH ORDINALITY listed(name, place) WHERE name = ANY (${tables}) AND to_regclass(name) IS NOT NULL

-- name: of_layout
SELECT source, 'no record holds ' || string_agg(quote_ident(attname), ', ' ORDER BY attnum), format('num_nonnulls(%s) > 0', string_agg(format('t.%I', attname), ', '))
FROM (${going}) g JOIN pg_attribute ON attrelid = source AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
WHERE ${columnsCount} AND stored IS NOT NULL AND attname NOT IN (SELECT attname FROM pg_attribute WHERE attrelid = stored) GROUP BY source
UNION ALL
SELECT source, 'its record key is null', string_agg(format('t.%I IS NULL', attname), ' OR ')
FROM (${going}) g JOIN pg_attribute a ON attrelid = source AND attname = ANY (key) AND NOT ${neverNull} GROUP BY source
UNION ALL
SELECT p.relid, 'it came with its partition', 'true' FROM (${going}) g, pg_partition_tree(g.source) p
WHERE p.isleaf AND (p.relid = ANY (_arrivals) OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = p.relid AND tgname = 'switchback_row' AND tgenabled <> 'D'))
UNION ALL
SELECT source, list.reason, format('EXISTS (SELECT FROM %s k WHERE %s)', list.keys, coalesce('(k.k1, k.k2) = (' || row_key || ')',
         (SELECT string_agg(format('t.%I = k.k%s', part, place), ' AND ') FROM unnest(key) WITH ORDINALITY p(part, place))))
FROM (${going}) g, LATERAL (
  SELECT to_regclass(name)::text, reason FROM (VALUES
    (${stateName} || '.differences', 'the layouts differed in its record'),
    (${moveName} || '.differences', 'the layouts differed in its record'),
    (CASE WHEN ${moving} THEN _code || '.owed' END, 'amend had yet to carry its record'),
    (CASE WHEN ${outboxCounts} THEN ${moveName} || '.outbox' END, 'its record had yet to reach the other store')) l(name, reason)
  UNION ALL
  SELECT format('(SELECT k.* FROM %s u, unnest(%s.keys_of(u.parts)) k)', notes, _code), 'it was written on a restored disk'
  FROM to_regclass(${stateName} || '.unfenced') notes WHERE notes IS NOT NULL AND ${moving}) list(keys, reason)
WHERE list.keys IS NOT NULL AND CASE WHEN _row_keys IS NULL THEN key <> '{}' ELSE row_key IS NOT NULL END

-- name: of_half_detached
SELECT partition, 'its partition was half detached', 'true' FROM (${halfDetached}) h

-- name: of_other_tables
-- Those that the plan made beside its layout. The rows that it put there itself are of the transaction that made the table's type.
-- That tells nothing unless it is the one that made all of the plan's tables: a type's row is written again by an ALTER, and its row
-- in pg_depend never is. Nor does it after a restore in one transaction, which has made our own tables too.
SELECT c.oid::regclass, 'its table is in no layout',
       CASE WHEN y.xmin = (SELECT xmin FROM pg_type WHERE typrelid = to_regclass(${stateName} || '.versions'))
              OR EXISTS (SELECT FROM unnest(${made}) made JOIN pg_depend d ON d.refclassid = 'pg_class'::regclass AND d.refobjid = to_regclass(made)
                         WHERE d.classid = 'pg_type'::regclass AND d.deptype = 'i' AND NOT d.xmin = y.xmin)
            THEN 'true' ELSE format('t.xmin <> %L', y.xmin) END
FROM unnest(${tables}) name JOIN pg_class c ON c.oid = to_regclass(name) AND NOT c.relispartition JOIN pg_type y ON y.oid = c.reltype

-- name: of_loaded
SELECT to_regclass(name), 'its table was written with our triggers off', 'true' FROM unnest(${tables}) name

-- name: of_repairs
SELECT to_regclass(${stateName} || '.repairs'), 'a repair or a readmit had saved it', 'true'
