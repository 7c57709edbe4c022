-- In a group's old store some write is nearly always unsettled, and a read that waits for all of them waits for a round of the courier's,
-- however large that is. These tell the SQL port, behind its client's statements and in their transaction, that those cannot have seen one.
-- In doubt they say that they have.

-- name: functions
-- The tables of the unsettled writes, by one probe of the index for each.
CREATE FUNCTION ${code}.unsettled_names(_links integer[]) RETURNS text[] LANGUAGE plpgsql AS $switchback$
DECLARE
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
BEGIN
  RETURN ARRAY(
    WITH RECURSIVE met(link, k1) AS (
      SELECT id, (SELECT k1 FROM ${move}.outbox WHERE link = id AND xid <> _own ORDER BY k1 LIMIT 1) FROM unnest(_links) id
      UNION ALL
      SELECT link, (SELECT k1 FROM ${move}.outbox o WHERE o.link = met.link AND o.k1 > met.k1 AND xid <> _own ORDER BY k1 LIMIT 1)
      FROM met WHERE k1 IS NOT NULL)
    SELECT k1 FROM met WHERE k1 IS NOT NULL);
END $switchback$;

-- To ask by table takes a list of the server's locks, which costs more than a usual round. So it is done only behind a backlog.
CREATE OR REPLACE FUNCTION ${sql}.has_seen_unsettled(_links integer[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $switchback$
DECLARE
  _names text[];
BEGIN
  IF NOT ${sql}.unsettled(_links) THEN
    RETURN false;
  ELSIF current_setting('transaction_isolation') = 'serializable' THEN
    RETURN true;
  ELSIF NOT EXISTS (
    SELECT FROM (SELECT id, ${code}.oldest_poster(id) AS oldest FROM unnest(_links) id OFFSET 0) l,
      LATERAL (SELECT FROM ${move}.outbox WHERE link + 0 = l.id AND poster >= l.oldest ORDER BY poster OFFSET 0) e OFFSET 1000)
  THEN
    RETURN true;
  END IF;
  _names := ${code}.unsettled_names(_links);
  RETURN NOT _names <@ ${code}.member_names() OR EXISTS (SELECT FROM unnest(_names) name WHERE to_regclass(name) IS NULL)
      OR ${code}.has_untold_numbers() OR ${code}.may_be_ahead(_links) OR ${unadmitted}
      OR ${code}.has_used_any(${code}.relations_of(_names::regclass[]));
END $switchback$;

-- The key that RowKey.java gives a row whose only key column has this value. Null unless the text can be read in just one way.
CREATE FUNCTION ${code}.key_named(_type regtype, _value text) RETURNS jsonb LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  IF _type IN ('smallint'::regtype, 'integer'::regtype, 'bigint'::regtype) AND _value ~ '^[0-9]+$' AND length(_value) < 19 THEN
    RETURN jsonb_build_array(_value::bigint);
  ELSIF _type IN ('text'::regtype, 'varchar'::regtype) THEN
    RETURN jsonb_build_array(_value);
  ELSIF _type = 'uuid'::regtype AND _value ~* '^[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}$' THEN
    RETURN jsonb_build_array(${code}.half(_value::uuid, 1), ${code}.half(_value::uuid, 9), _value::uuid::text);
  END IF;
  RETURN NULL;
END $switchback$;

-- For a SELECT or an UPDATE whose text names one table, picks its rows by _column = _value, and has no other names than _names.
-- That has read one record if those are all columns, the first is the key, and nothing of the user's acts on the table.
-- A definition that is no older than every unsettled write may itself be unsettled.
CREATE OR REPLACE FUNCTION ${sql}.is_settled_row(_links integer[], _table regclass, _column text, _value text, _names text[], _writes boolean)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off SET jit = off
SET plan_cache_mode = force_generic_plan AS $switchback$
DECLARE
  _m ${code}.member := ${code}.member((pg_identify_object('pg_class'::regclass, _table, 0)).identity);
  _own bigint := coalesce(pg_current_xact_id_if_assigned()::text::bigint, -1);
  _settled_age integer := 0;
  _link integer;
  _key jsonb;
  -- Or this transaction's scans would count against the next one.
  _ignored text := pg_stat_force_next_flush();
BEGIN
  -- The answer tells of a row, so it is only for those who may read that.
  IF _m.indexed IS DISTINCT FROM concat('t."', _column, '"') OR current_setting('transaction_isolation') = 'serializable'
     OR NOT has_table_privilege(session_user, _table, 'SELECT') THEN
    RETURN false;
  END IF;
  FOREACH _link IN ARRAY _links LOOP
    _settled_age := greatest(_settled_age, age(${code}.oldest_poster(_link)::xid));
  END LOOP;
  SELECT ${code}.key_named(k.atttypid, _value) INTO _key
  FROM pg_class c JOIN pg_attribute k ON (k.attrelid, k.attname) = (c.oid, _column::name)
  WHERE c.oid = _table AND relkind = 'r' AND NOT (relhassubclass OR relhasrules OR relrowsecurity) AND age(c.xmin) > _settled_age
    AND cardinality(_names) = (SELECT count(*) FROM pg_attribute a
                               WHERE attrelid = _table AND attname = ANY (_names::name[]) AND attnum > 0 AND age(a.xmin) > _settled_age)
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE _writes AND tgrelid = _table AND CASE WHEN tgisinternal
                      THEN tgfoid = '"RI_FKey_cascade_upd"'::regproc ELSE NOT starts_with(tgname, 'switchback_') END)
    AND NOT EXISTS (SELECT FROM ${move}.fences WHERE link = ANY (_links) AND NOT authority)
    AND NOT (${unadmitted});
  RETURN _key IS NOT NULL AND NOT EXISTS (
    SELECT FROM unnest(_links) id, LATERAL (SELECT FROM ${move}.outbox WHERE (link, k1, k2) = (id, _m.name, _key) AND xid <> _own OFFSET 0) e);
END $switchback$;

GRANT EXECUTE ON FUNCTION ${sql}.has_seen_unsettled, ${sql}.is_settled_row TO PUBLIC;
