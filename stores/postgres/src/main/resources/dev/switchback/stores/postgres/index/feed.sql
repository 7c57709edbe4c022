-- How a shard feeds search indexes. These functions outlast the generated ones that they call, which a table migration
-- replaces, so they name those and their types only inside statements, which the server plans again.

-- name: schema
CREATE SCHEMA ${feed};

CREATE TABLE ${feed}.format AS SELECT ${format} AS format;
ALTER TABLE ${feed}.format REPLICA IDENTITY FULL;

-- A row outlives its index, so that late orders cannot attach it again.
CREATE TABLE ${feed}.indexes (
  name text PRIMARY KEY,
  epoch bigint NOT NULL,                 -- of the last orders that were carried out
  released boolean NOT NULL,
  -- The search fence, on shard 0. Every change raises the turn, and a search counts only if that stood still while it ran.
  search_epoch bigint NOT NULL DEFAULT 0, -- of the latest switch that has closed it
  serving_epoch bigint NOT NULL DEFAULT 0, -- of the switch that brought searches to the serving layout
  turn bigint NOT NULL DEFAULT 0,
  open boolean NOT NULL DEFAULT false,
  serving bigint);

CREATE TABLE ${feed}.layouts (
  layout bigint PRIMARY KEY,
  index text NOT NULL,
  total_records bigint NOT NULL DEFAULT 0,
  round bigint NOT NULL DEFAULT 0,
  verified_round bigint NOT NULL DEFAULT 0,
  void_round bigint NOT NULL DEFAULT 0); -- the last round during or after which one of our triggers was seen disabled

CREATE TABLE ${feed}.outbox (layout bigint NOT NULL, ${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL) WITH (vacuum_truncate = off);
CREATE INDEX ON ${feed}.outbox (layout, ${keyNames});

-- A row counts only while its record is at that version.
CREATE TABLE ${feed}.misfits (
  layout bigint, ${keyDefinition}, epoch bigint NOT NULL, counter bigint NOT NULL, label text NOT NULL, reason text NOT NULL,
  PRIMARY KEY (layout, ${keyNames}));

CREATE VIEW ${feed}.standing_misfits WITH (security_invoker) AS
  SELECT * FROM ${feed}.misfits k
  WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND (t.epoch, t.counter) > (k.epoch, k.counter) OFFSET 0);

-- By document id, since one that was added behind our back may be no key.
CREATE TABLE ${feed}.differences (layout bigint, label text, kind text NOT NULL, round bigint NOT NULL, PRIMARY KEY (layout, label));

CREATE TABLE ${feed}.ranges (
  layout bigint,
  id integer,
  after text[],
  upto text[],
  copied_to text[],
  copied boolean NOT NULL,
  copied_records bigint NOT NULL DEFAULT 0,
  verified_to text[],
  verified boolean NOT NULL DEFAULT false,
  verified_records bigint NOT NULL DEFAULT 0,
  PRIMARY KEY (layout, id)) WITH (fillfactor = 50);

CREATE TYPE ${feed}.entry AS (key text[], epoch bigint, counter bigint, source text, failure text);

CREATE FUNCTION ${feed}.refuse_truncate() RETURNS trigger LANGUAGE plpgsql AS $switchback$
BEGIN
  RAISE feature_not_supported USING MESSAGE = format('switchback: %I cannot be truncated while it has a search index', TG_TABLE_NAME), HINT = 'Use DELETE.';
END $switchback$;

CREATE VIEW ${feed}.truncatable AS
  SELECT t.name FROM ${state}.state s, unnest(s.tables) t(name)
  WHERE to_regclass(t.name) IS NOT NULL
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass(t.name) AND tgname = 'switchbackix_truncate');

-- Losing this in a crash only has the documents sent again, so it does not wait for the disk.
CREATE FUNCTION ${feed}.clear(_layout bigint, _parts text[], _epochs bigint[], _counters bigint[]) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock_shared(${structureLock});
  DELETE FROM ${feed}.outbox WHERE ctid = ANY (${landedInOutbox});
END $switchback$;

-- A null reason says that the document has landed.
CREATE FUNCTION ${feed}.note_misfits(_layout bigint, _parts text[], _epochs bigint[], _counters bigint[], _reasons text[])
RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  DELETE FROM ${feed}.misfits t USING unnest(${code}.keys_of(_parts), _epochs, _counters) k(${keyNames}, epoch, counter)
  WHERE layout = _layout AND ${versionMatches} AND (t.epoch, t.counter) <= (k.epoch, k.counter);
  INSERT INTO ${feed}.misfits AS t
  SELECT _layout, ${keyOfK}, epoch, counter, array_to_string(ARRAY[${keyAsParts}], '/'), reason
  FROM unnest(${code}.keys_of(_parts), _epochs, _counters, _reasons) k(${keyNames}, epoch, counter, reason)
  WHERE reason IS NOT NULL AND EXISTS (SELECT FROM ${feed}.layouts WHERE layout = _layout)
  ON CONFLICT (layout, ${keyNames}) DO UPDATE SET epoch = excluded.epoch, counter = excluded.counter, reason = excluded.reason
  WHERE (t.epoch, t.counter) < (excluded.epoch, excluded.counter);
END $switchback$;

CREATE FUNCTION ${feed}.misfits_among(_layout bigint, _parts text[]) RETURNS SETOF text[] LANGUAGE plpgsql STABLE ${pinned} AS $switchback$
BEGIN
  RETURN QUERY SELECT ARRAY[${keyAsParts}] FROM unnest(${code}.keys_of(_parts)) k
               WHERE EXISTS (SELECT FROM ${feed}.standing_misfits t WHERE layout = _layout AND ${versionMatches} OFFSET 0);
END $switchback$;

-- The positions, from 0, of the keys that no record has. One that is not spelled as this server spells it is no key at all.
CREATE FUNCTION ${feed}.absent(_parts text[]) RETURNS TABLE (place integer, is_key boolean) LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _half integer := cardinality(_parts) / ${keyWidth} / 2;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  RETURN QUERY
    SELECT (n - 1)::integer, spelled
    FROM (SELECT n, present, ARRAY[${keyAsParts}] = _parts[(n - 1) * ${keyWidth} + 1:n * ${keyWidth}] AS spelled
          FROM unnest(${code}.keys_of(_parts), ${code}.have_roots(${code}.keys_of(_parts))) WITH ORDINALITY k(${keyNames}, present, n)) found
    WHERE NOT (present AND spelled);
EXCEPTION WHEN ${dataErrors} THEN
  IF _half = 0 THEN
    RETURN QUERY SELECT 0, false;
  ELSE
    RETURN QUERY SELECT * FROM ${feed}.absent(_parts[:_half * ${keyWidth}]);
    RETURN QUERY SELECT a.place + _half, a.is_key FROM ${feed}.absent(_parts[_half * ${keyWidth} + 1:]) a;
  END IF;
END $switchback$;

-- Whatever lies past the last key was written since the layout was attached, so that range needs no copy.
CREATE FUNCTION ${feed}.divide(_layout bigint) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '2s' AS $switchback$
DECLARE
  _records bigint;
  _bounds json;
BEGIN
  PERFORM pg_advisory_xact_lock_shared(${structureLock});
  PERFORM FROM ${feed}.layouts WHERE layout = _layout FOR UPDATE;
  IF NOT FOUND OR EXISTS (SELECT FROM ${feed}.ranges WHERE layout = _layout) THEN
    RETURN;
  END IF;
  SELECT * INTO _records, _bounds FROM (${survey}) s;
${divide}
END $switchback$;

-- name: landed_in_outbox
ARRAY(SELECT e.ctid FROM unnest(${code}.keys_of(_parts), _epochs, _counters) k(${keyNames}, epoch, counter),
        LATERAL (SELECT ctid FROM ${feed}.outbox t WHERE layout = _layout AND ${versionMatches} AND (t.epoch, t.counter) <= (k.epoch, k.counter) OFFSET 0) e)

-- name: documents
-- Of the keys in _parts or, with none, of up to _size records in (_from, _upto]. STABLE, so each document is that of its version.
CREATE FUNCTION ${feed}.documents_${layout}(_parts text[], _from text[], _upto text[], _size integer)
RETURNS SETOF ${feed}.entry LANGUAGE plpgsql STABLE ${pinned} SET lock_timeout = '2s' AS $switchback$
#variable_conflict use_column
DECLARE
  _ignored text := pg_advisory_xact_lock_shared(${structureLock});
  _entries ${feed}.entry[];
  _half integer;
  _context text;
BEGIN
  -- Gathered first, because rows that have been returned stay returned when a later one fails.
  _entries := ARRAY(
    SELECT ROW(ARRAY[${keyAsParts}], coalesce(_v.epoch, 0), coalesce(_v.counter, 0),
               CASE WHEN (_w._record).${firstKeyField} IS NOT NULL AND ${isItsId} THEN ${document} END, NULL)::${feed}.entry
    FROM (SELECT unnest(_keys) AS _key, unnest(${code}.load_shown(_keys)) AS _record FROM (SELECT ${keysAsked} AS _keys OFFSET 0) asked OFFSET 0) _w
    CROSS JOIN LATERAL (SELECT (_w._key).*) k
    LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) _v ON true);
  RETURN QUERY SELECT * FROM unnest(_entries);
-- Some types report a bad value as if the query were at fault: tsvector as a syntax error, an extension's as an internal one.
-- A function may raise any code.
EXCEPTION WHEN OTHERS OR assert_failure THEN
  GET STACKED DIAGNOSTICS _context = PG_EXCEPTION_CONTEXT;
  IF _parts = '{}' OR SQLERRM ~ '^(cache lookup failed|could not open)'
     OR left(SQLSTATE, 2) IN ('08', ${systemClasses}) AND SQLSTATE NOT IN ('42601', '42602', '42622', '42704', '0A000', 'XX000') THEN
    RAISE;
  END IF;
  _parts := ARRAY(SELECT unnest(ARRAY[${keyAsParts}]) FROM unnest(${keysAsked}) k);
  _half := cardinality(_parts) / ${keyWidth} / 2 * ${keyWidth};
  IF _half = 0 THEN
    -- A query that fails with no record too is the layout's outage, and no record's fault.
    PERFORM FROM ${feed}.documents_${layout}('{}', NULL, NULL, 0);
    RETURN QUERY SELECT _parts, coalesce(v.epoch, 0), coalesce(v.counter, 0), NULL::text,
                        'the document query failed: ' || ${reasonOfError}
      FROM unnest(${code}.keys_of(_parts)) k LEFT JOIN LATERAL (SELECT epoch, counter FROM ${state}.versions t WHERE ${versionMatches} OFFSET 0) v ON true;
  ELSE
    RETURN QUERY SELECT * FROM ${feed}.documents_${layout}(_parts[:_half], NULL, NULL, -1);
    RETURN QUERY SELECT * FROM ${feed}.documents_${layout}(_parts[_half + 1:], NULL, NULL, -1);
  END IF;
END $switchback$;

-- name: document
(WITH record AS (SELECT (${record}).*) SELECT to_json(_d.*)::text FROM (
${query}
) _d)

-- name: keys_asked
CASE WHEN _parts IS NULL THEN ${code}.keys_between((${code}.keys_of(_from))[1], (${code}.keys_of(_upto))[1], _size) ELSE ${keysGiven} END

-- name: attach
-- Creating a trigger waits for the writers that are past it, so each write is either posted or there for the copy to read.
CREATE TRIGGER inserted_${layout} AFTER INSERT ON ${state}.versions FOR EACH ROW WHEN (NEW.counter > 0) EXECUTE FUNCTION ${feed}.post(${layout});
CREATE TRIGGER updated_${layout} AFTER UPDATE ON ${state}.versions FOR EACH ROW WHEN (NEW.counter <> OLD.counter) EXECUTE FUNCTION ${feed}.post(${layout});
ALTER TABLE ${state}.versions ENABLE ALWAYS TRIGGER inserted_${layout}, ENABLE ALWAYS TRIGGER updated_${layout};
INSERT INTO ${feed}.layouts (layout, index) VALUES (${layout}, ${index});
CREATE OR REPLACE FUNCTION ${feed}.ticket() RETURNS text LANGUAGE sql STABLE AS $switchback$
  SELECT json_build_object('layout', min(authority), 'mark', 0, 'parts', json_build_array(json_build_object('shard', ${shard}, 'epochs', array_agg(epoch ORDER BY slice))))::text
  FROM ${state}.fences
$switchback$;

-- name: guard_table
CREATE OR REPLACE TRIGGER switchbackix_truncate BEFORE TRUNCATE ON ${table} EXECUTE FUNCTION ${feed}.refuse_truncate();
ALTER TABLE ${table} ENABLE ALWAYS TRIGGER switchbackix_truncate;

-- name: detach
DELETE FROM ${feed}.layouts WHERE layout = ${layout};

-- name: sweep
-- After the commit that detached, so that writers do not wait for it.
DELETE FROM ${feed}.outbox WHERE layout NOT IN (SELECT layout FROM ${feed}.layouts);
DELETE FROM ${feed}.misfits WHERE layout NOT IN (SELECT layout FROM ${feed}.layouts);
DELETE FROM ${feed}.differences WHERE layout NOT IN (SELECT layout FROM ${feed}.layouts);
DELETE FROM ${feed}.ranges WHERE layout NOT IN (SELECT layout FROM ${feed}.layouts);

-- name: forget_past_misfits
DELETE FROM ${feed}.misfits m
WHERE NOT EXISTS (SELECT FROM ${feed}.standing_misfits s WHERE (s.layout, s.label) = (m.layout, m.label))

-- name: unversioned
-- The positions, from 0, of the keys that have no version row. A collection leaves a record that exists its row.
SELECT n - 1 FROM unnest(${code}.keys_of(?::text[])) WITH ORDINALITY k(${keyNames}, n)
WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE (${keyNames}) = (${keyOfK}) OFFSET 0)

-- name: record_orders
INSERT INTO ${feed}.indexes (name, epoch, released) VALUES (${index}, ${epoch}, ${released})
ON CONFLICT (name) DO UPDATE SET epoch = excluded.epoch, released = excluded.released;
UPDATE ${feed}.indexes SET turn = turn + 1, open = false, serving = NULL WHERE name = ${index} AND released;

-- name: applied
SELECT coalesce(max(epoch), 0) FROM ${feed}.indexes WHERE name = ?

-- name: look
SELECT l.layout, l.round, l.verified_round, l.total_records, l.verified_round > 0 AND l.verified_round <= l.void_round AS verdict_void,
       l.verified_round > 0 AND l.verified_round <= l.lost_round AS disk_was_old,
       r.copied, r.copied_records, r.verified_records, ${misfits} AS misfits, ${differences} AS differences
FROM ${feed}.layouts l,
     LATERAL (${totals}) r
WHERE l.index = ? ORDER BY l.layout

-- name: glance
-- What a write, a readmit or another agent can change in a look that found no fault. No write or checkpoint changes it otherwise.
SELECT concat_ws(' ', (SELECT epoch FROM ${state}.state), (SELECT concat(token, admitted) FROM ${state}.boot),
                 ARRAY(SELECT xmin FROM pg_trigger WHERE tgrelid = ${versionsName}::regclass ORDER BY tgname),
                 (SELECT xmin FROM ${feed}.indexes WHERE name = ${index}),
                 ARRAY(SELECT concat_ws(':', layout, round, verified_round, void_round, lost_round, suspension_epoch, source ->> 'stale')
                       FROM ${feed}.layouts WHERE index = ${index} ORDER BY layout),
                 EXISTS (SELECT FROM ${feed}.standing_misfits), EXISTS (SELECT FROM ${feed}.differences))

-- name: advance
-- Losing this in a crash only has the chunk run again, so it does not wait for the disk.
WITH chunk (_id, _round, _from, _ends, _passed) AS (SELECT ?::integer, ?::bigint, ?::text[], ?::text[], ?::integer)
${advance}
  AND EXISTS (SELECT FROM ${feed}.layouts WHERE ${own} AND round = _round FOR SHARE)
RETURNING set_config('synchronous_commit', 'off', true)

-- name: skip_copy
-- The first range takes the count, which status shows.
UPDATE ${feed}.ranges r SET copied = true, copied_records = CASE id WHEN 1 THEN total_records ELSE 0 END
FROM ${feed}.layouts l WHERE l.layout = ? AND r.layout = l.layout RETURNING 1

-- name: retire
-- For a move's old store, which is about to miss writes. With no layout it answers no search, and no orders are late
-- enough to attach one again.
UPDATE ${feed}.indexes SET epoch = 9223372036854775807, released = true, open = false, serving = NULL, turn = turn + 1
WHERE NOT released;
DELETE FROM ${feed}.layouts;

-- name: note_differences
INSERT INTO ${feed}.differences SELECT l.layout, label, kind, l.round FROM ${feed}.layouts l, unnest(?::text[], ?::text[]) d(label, kind) WHERE l.layout = ?
ON CONFLICT (layout, label) DO UPDATE SET kind = excluded.kind, round = excluded.round RETURNING 1

-- name: fence
SELECT serving_epoch AS epoch, search_epoch AS closed_for, turn, open, serving, barred FROM ${feed}.indexes WHERE name = ?

-- name: close_fence
UPDATE ${feed}.indexes SET search_epoch = ?, turn = turn + 1, open = false WHERE name = ? AND turn = ? AND search_epoch <= ? AND NOT released RETURNING turn

-- name: open_fence
UPDATE ${feed}.indexes SET turn = turn + 1, open = true, serving_epoch = ?, serving = ? WHERE name = ? AND turn = ? AND ? <> ALL (barred) RETURNING turn
