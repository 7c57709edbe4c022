-- A unique value that an unsettled write has given up must stay free, or that write could not be undone. The old store cannot see to
-- that: the rule may be the new store's own, or span several old shards.

-- name: functions
-- Rows as they were before a write that gave up a value. One counts for as long as its record has an entry. A constraint sees past
-- every snapshot, so spot, which is a point made of the hash and the xid, lets a transaction find a row that it cannot read.
CREATE TABLE ${code}.freed (
  link integer NOT NULL, ${keyDefinition}, relation oid NOT NULL, was text NOT NULL, hash bigint NOT NULL, xid xid8 NOT NULL, spot nummultirange NOT NULL,
  EXCLUDE USING gist (spot WITH &&));
ALTER TABLE ${code}.freed REPLICA IDENTITY FULL;
CREATE INDEX ON ${code}.freed (hash, xid);

-- Two queries of a row $1: its value under the rule, if it has one, and whether it breaks the rule with any of the rows $2.
CREATE TYPE ${code}.unique_rule AS (valuing text, clashing text);
CREATE TYPE ${code}.unique_value AS (written text, hash bigint);

-- The table's unique and exclusion rules that two records could break.
CREATE FUNCTION ${code}.unique_rules(_relation oid, _key name[]) RETURNS ${code}.unique_rule[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT ROW(format('SELECT a::text, %s(a, %L, %s) FROM %s WHERE a IS NOT NULL OR %L',
                      ${codeName} || '.hash_of', NOT i.indisexclusion, _relation, own, i.indnullsnotdistinct),
               format('SELECT true FROM %s, (SELECT %s FROM unnest(($2)::%s[]) t WHERE %s) b WHERE %s LIMIT 1',
                      own, parts.list, row_type, predicate, parts.clash))::${code}.unique_rule
    -- A table's name alone may be that of a built-in type.
    FROM pg_index i, (SELECT reltype::regtype AS row_type FROM pg_class WHERE oid = _relation) c, coalesce(pg_get_expr(i.indpred, i.indrelid), 'true') predicate, LATERAL (
      SELECT string_agg(format('%s AS c%s', pg_get_indexdef(i.indexrelid, n, true), n), ', ') AS list,
             string_agg(format('(a.c%1$s %2$s b.c%1$s OR a.c%1$s IS NULL AND b.c%1$s IS NULL AND %3$L)', n,
                               coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                                         FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n] WHERE k.conrelid = _relation AND k.conindid = i.indexrelid), '='),
                               i.indnullsnotdistinct), ' AND ') AS clash
      FROM generate_series(1, i.indnkeyatts) n) parts,
      format('(SELECT %s FROM (SELECT (($1)::%s).*) t WHERE %s) a', parts.list, row_type, predicate) own
    WHERE i.indrelid = _relation AND (i.indisunique OR i.indisexclusion)
      AND NOT _key <@ ARRAY(
        SELECT attname FROM generate_series(1, i.indnkeyatts) n JOIN pg_attribute ON attrelid = _relation AND attnum = i.indkey[n - 1]
        -- Only equality on the key keeps a rule within one record.
        WHERE NOT EXISTS (SELECT FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n]
                          WHERE k.conrelid = _relation AND k.conindid = i.indexrelid AND oprname <> '=')));
END $switchback$;

-- Values that may clash have the same hash. So all do where that takes less than equality, or where a type has no hash.
CREATE FUNCTION ${code}.hash_of(_value record, _by_equality boolean, _seed bigint) RETURNS bigint LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN CASE WHEN _by_equality THEN hash_record_extended(_value, _seed) # _seed ELSE _seed END;
EXCEPTION WHEN undefined_function THEN
  RETURN _seed;
END $switchback$;

CREATE FUNCTION ${code}.value_under(_rule ${code}.unique_rule, _row text) RETURNS ${code}.unique_value LANGUAGE plpgsql AS $switchback$
DECLARE
  _value ${code}.unique_value;
BEGIN
  IF _row IS NOT NULL THEN
    EXECUTE _rule.valuing INTO _value USING _row;
  END IF;
  RETURN _value;
END $switchback$;

-- Where the spots of these transactions lie. A null _until is no bound.
CREATE FUNCTION ${code}.spots(_hash bigint, _from numeric, _until numeric) RETURNS nummultirange LANGUAGE sql IMMUTABLE AS $switchback$
  SELECT nummultirange(numrange(_hash * 1e20 + _from, _hash * 1e20 + coalesce(_until, 1e20)))
$switchback$;

-- Whether a transaction that this one's snapshot does not show has given up a value with this hash.
CREATE FUNCTION ${code}.is_freed_unseen(k ${code}.key, _hash bigint) RETURNS boolean LANGUAGE plpgsql AS $switchback$
DECLARE
  _own numeric := pg_current_xact_id()::text;
  _unseen nummultirange := ${code}.spots(_hash, pg_snapshot_xmax(pg_current_snapshot())::text::numeric, NULL);
  _running numeric;
BEGIN
  FOR _running IN SELECT pg_snapshot_xip(pg_current_snapshot())::text LOOP
    _unseen := _unseen + ${code}.spots(_hash, _running, _running + 1);
  END LOOP;
  BEGIN
    INSERT INTO ${code}.freed VALUES (-1, ${keyOfK}, 0, '', _hash, pg_current_xact_id(), _unseen - ${code}.spots(_hash, _own, _own + 1));
    -- Only to take that back.
    RAISE no_data_found;
  EXCEPTION WHEN no_data_found OR exclusion_violation THEN
    RETURN SQLSTATE = '23P01';
  END;
END $switchback$;

-- A record's later write is undone with its earlier one, and so is all of one transaction, unless that is a group's.
CREATE FUNCTION ${code}.require_free(_taker ${code}.key, _relation oid, _rule ${code}.unique_rule, _hash bigint, _row text) RETURNS void
LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  _writer text := current_setting(${writer});
  _own xid8 := pg_current_xact_id();
  _rivals text[] := ARRAY(
    SELECT was FROM (SELECT * FROM ${code}.freed WHERE hash = _hash AND xid < _own UNION ALL SELECT * FROM ${code}.freed WHERE hash = _hash AND xid > _own) k
    WHERE relation = _relation AND ROW(${keyOfK})::${code}.key <> _taker AND ${hasEntry});
  _clash boolean;
BEGIN
  IF _writer = 'group' AND EXISTS (SELECT FROM ${code}.freed k WHERE hash = _hash AND xid = _own AND ROW(${keyOfK})::${code}.key <> _taker) THEN
    RAISE lock_not_available USING MESSAGE = 'a write that may take a value which another has given up needs a transaction of its own';
  END IF;
  IF _rivals <> '{}' THEN
    EXECUTE _rule.clashing INTO _clash USING _row, _rivals;
  END IF;
  IF _clash IS NULL AND current_setting('transaction_isolation') NOT LIKE 'read%committed' THEN
    _clash := ${code}.is_freed_unseen(_taker, _hash);
  END IF;
  IF _clash AND _writer = 'mirror' THEN
    RAISE unique_violation USING MESSAGE = 'it takes a unique value that was given up by a write which has yet to settle';
  ELSIF _clash THEN
    PERFORM pg_sleep(0.005);
    RAISE serialization_failure USING MESSAGE = 'switchback: it takes a unique value that was given up by a write which has yet to settle', HINT = 'Retry the transaction.';
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.note_freed(k ${code}.key, _relation oid, _hash bigint, _row text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _link integer := ${linkOfK};
  -- The fraction keeps one transaction's spots apart.
  _spot numeric := pg_current_xact_id()::text::numeric + abs(hashtextextended(concat(_row, clock_timestamp()), _hash)::numeric) * 1e-19;
BEGIN
  IF _link IS NULL THEN
    RETURN;
  END IF;
  INSERT INTO ${code}.freed VALUES (_link, ${keyOfK}, _relation, _row, _hash, pg_current_xact_id(), ${code}.spots(_hash, _spot, _spot + 1e-19));
END $switchback$;

CREATE FUNCTION ${code}.guard_freed(k ${code}.key, _relation oid, _rules ${code}.unique_rule[], _was text, _is text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _rule ${code}.unique_rule;
  _old ${code}.unique_value;
  _new ${code}.unique_value;
BEGIN
  FOREACH _rule IN ARRAY _rules LOOP
    _old := ${code}.value_under(_rule, _was);
    _new := ${code}.value_under(_rule, _is);
    CONTINUE WHEN _old.written = _new.written;
    -- Once in a transaction. Above READ COMMITTED, another's sweep would fail this one.
    IF current_setting(${swept}, true) IS DISTINCT FROM 'on' AND current_setting('transaction_isolation') LIKE 'read%committed' THEN
      PERFORM set_config(${swept}, 'on', true), ${code}.sweep_freed();
    END IF;
    IF _new.hash IS NOT NULL THEN
      PERFORM ${code}.require_free(k, _relation, _rule, _new.hash, _is);
    END IF;
    -- What has landed is never undone.
    IF _old.hash IS NOT NULL AND current_setting(${writer}) <> 'mirror' THEN
      PERFORM ${code}.note_freed(k, _relation, _old.hash, _was);
    END IF;
  END LOOP;
END $switchback$;

-- Turns the guard on for a landing, unless this store can have no unsettled write.
CREATE FUNCTION ${code}.guard_landing() RETURNS text LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN (SELECT set_config(${writer}, 'mirror', true) WHERE EXISTS (SELECT FROM ${move}.fences WHERE authority) OR EXISTS (SELECT FROM ${move}.outbox));
END $switchback$;

CREATE FUNCTION ${code}.sweep_freed() RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${code}.freed WHERE ctid = ANY (ARRAY(SELECT ctid FROM ${code}.freed k WHERE NOT ${hasEntry} FOR UPDATE SKIP LOCKED));
END $switchback$;

-- name: has_entry
EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = k.link AND ${versionMatches} OFFSET 0)

-- name: trigger_function
CREATE FUNCTION ${code}.${function} RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
DECLARE
  _rules ${code}.unique_rule[] := ${code}.unique_rules(TG_RELID, ${keyColumns}::name[]);
BEGIN
  IF cardinality(_rules) > 0 THEN
    PERFORM ${code}.guard_freed(CASE TG_OP WHEN 'INSERT' THEN (SELECT ${key} FROM ${newRow} t) ELSE (SELECT ${key} FROM ${oldRow} t) END,
                                TG_RELID, _rules, OLD::text, NEW::text);
  END IF;
  RETURN NULL;
END $switchback$;

-- name: condition
current_setting(${writer}, true) <> ''
