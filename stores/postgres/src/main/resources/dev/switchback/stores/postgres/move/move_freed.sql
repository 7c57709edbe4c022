-- A new shard that several old ones feed has unique rules across its links. A value that an unsettled write has given up must stay free, or
-- that write could not be undone. Its own link's old store sees to that, but another link's would let a write take it for good.

-- name: functions
-- Rows as they were before a write. One counts for as long as its record has an entry.
CREATE TABLE ${code}.freed (link integer NOT NULL, ${keyDefinition}, relation oid NOT NULL, was text NOT NULL);
ALTER TABLE ${code}.freed REPLICA IDENTITY FULL;
CREATE INDEX ON ${code}.freed (link);

-- For each of the table's unique and exclusion rules that records of two links could break, a query: whether the row $1 does so with any of $2.
CREATE FUNCTION ${code}.clash_queries(_relation oid, _placement name) RETURNS text[] LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT format('SELECT true FROM (SELECT %1$s FROM (SELECT (($1)::%2$s).*) t WHERE %3$s) a, (SELECT %1$s FROM unnest(($2)::%2$s[]) t WHERE %3$s) b WHERE %4$s LIMIT 1',
                  string_agg(format('%s AS c%s', pg_get_indexdef(i.indexrelid, n, true), n), ', '), _relation::regclass,
                  coalesce(pg_get_expr(i.indpred, i.indrelid), 'true'),
                  string_agg(format('(a.c%1$s %2$s b.c%1$s OR a.c%1$s IS NULL AND b.c%1$s IS NULL AND %3$L)', n,
                                    coalesce((SELECT format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname)
                                              FROM pg_constraint k JOIN pg_operator o ON o.oid = k.conexclop[n] WHERE k.conrelid = _relation AND k.conindid = i.indexrelid), '='),
                                    i.indnullsnotdistinct), ' AND '))
    FROM pg_index i, generate_series(1, i.indnkeyatts) n
    WHERE i.indrelid = _relation AND (i.indisunique OR i.indisexclusion)
    GROUP BY i.indexrelid, i.indrelid, i.indnullsnotdistinct, i.indpred
    HAVING bool_and(pg_get_indexdef(i.indexrelid, n, true) <> quote_ident(_placement)));
END $switchback$;

CREATE FUNCTION ${code}.guard_freed(k ${code}.key, _relation oid, _placement name, _was text, _is text) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _queries text[] := ${code}.clash_queries(_relation, _placement);
  _link integer := ${linkOfK};
  _query text;
  _rivals text[];
  _clash boolean;
BEGIN
  IF _queries = '{}' OR _link IS NULL THEN
    RETURN;
  END IF;
  IF _is IS NOT NULL THEN
    _rivals := ${code}.freed_by_others(_link, _relation);
    FOREACH _query IN ARRAY CASE WHEN _rivals <> '{}' THEN _queries ELSE '{}' END LOOP
      EXECUTE _query INTO _clash USING _is, _rivals;
      IF _clash THEN
        PERFORM pg_sleep(0.005);
        RAISE serialization_failure USING MESSAGE = 'switchback: it takes a unique value that was given up by a write which has yet to settle', HINT = 'Retry the transaction.';
      END IF;
    END LOOP;
  END IF;
  IF _was IS NOT NULL THEN
    -- Once in a transaction. Above READ COMMITTED, another's sweep would fail this one.
    IF current_setting(${swept}, true) IS DISTINCT FROM 'on' AND current_setting('transaction_isolation') LIKE 'read%committed' THEN
      PERFORM set_config(${swept}, 'on', true), ${code}.sweep_freed(_link);
    END IF;
    INSERT INTO ${code}.freed VALUES (_link, ${keyOfK}, _relation, _was);
  END IF;
END $switchback$;

CREATE FUNCTION ${code}.freed_by_others(_link integer, _relation oid) RETURNS text[] LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN ARRAY(SELECT was FROM ${code}.freed k
               WHERE k.link = ANY (ARRAY(SELECT link FROM ${move}.links WHERE link <> _link)) AND relation = _relation AND ${hasEntry});
END $switchback$;

CREATE FUNCTION ${code}.sweep_freed(_link integer) RETURNS void LANGUAGE plpgsql AS $switchback$
BEGIN
  DELETE FROM ${code}.freed WHERE ctid = ANY (ARRAY(SELECT ctid FROM ${code}.freed k WHERE link = _link AND NOT ${hasEntry} FOR UPDATE SKIP LOCKED));
END $switchback$;

-- name: has_entry
EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = k.link AND ${versionMatches} OFFSET 0)

-- name: trigger_function
CREATE FUNCTION ${code}.${function} RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.guard_freed(CASE TG_OP WHEN 'INSERT' THEN (SELECT ${key} FROM ${newRow} t) ELSE (SELECT ${key} FROM ${oldRow} t) END,
                              TG_RELID, ${placement}, OLD::text, NEW::text);
  RETURN NULL;
END $switchback$;

-- name: condition
current_setting(${writer}, true) <> ''
