-- What the user's keys and triggers do when a record is stored: whose fault an error is, and which other tables were written.

-- name: functions
-- Why a record is refused, in words that are free of its values. Null if the error is no fault of the record's, and may pass.
-- SB421 is the fence of another dataset, which a key or trigger has written.
CREATE FUNCTION ${code}.reason_to_refuse(sqlstate text, sqlerrm text, _context text) RETURNS text LANGUAGE sql STABLE AS $switchback$
  -- A conflict or a lack of resources says "try later", whoever raises it.
  SELECT CASE WHEN class IN ('40', '53') THEN NULL
              WHEN ${raisedByUser} THEN ${reasonOfError}
              WHEN SQLSTATE = 'SB421' THEN 'a foreign key or trigger would write another dataset, which this store may not write now'
              WHEN class <> ALL (${systemClasses} || '08'::text) OR class = 'XX' AND ${isOfOddValue} THEN ${reasonOfError}
              WHEN ${inUsersFunction} AND class NOT IN ('08', '25', '57', '58', 'XX', 'SB') AND SQLSTATE <> '55P03'
                THEN 'a trigger or function failed with SQLSTATE ' || SQLSTATE END
  FROM left(SQLSTATE, 2) class
$switchback$;

-- Rows that this session has written. The server's counts run on across transactions, so only their differences tell anything.
CREATE TYPE ${code}.counts AS (inserted numeric, updated numeric, deleted numeric);

CREATE FUNCTION ${code}.counts_of(_table oid) RETURNS ${code}.counts LANGUAGE plpgsql AS $switchback$
DECLARE
  -- A server that does not count must be taken to have written.
  _blind numeric := CASE WHEN current_setting('track_counts')::boolean THEN 0 ELSE random() END;
BEGIN
  RETURN (SELECT ROW(sum(pg_stat_get_xact_tuples_inserted(part)) + _blind, sum(pg_stat_get_xact_tuples_updated(part)) + _blind,
                     sum(pg_stat_get_xact_tuples_deleted(part)) + _blind)::${code}.counts
          FROM (SELECT _table UNION SELECT relid::oid FROM pg_partition_tree(_table)) t(part));
END $switchback$;

-- A foreign key from another table into one of the dataset's.
CREATE TYPE ${code}.tie AS (id oid, label text, acts_on_delete boolean, parent ${code}.counts, child ${code}.counts);

CREATE FUNCTION ${code}.ties(_tables regclass[]) RETURNS ${code}.tie[] LANGUAGE plpgsql AS $switchback$
BEGIN
  -- By way of their triggers, since no index finds a key by its parent.
  RETURN ARRAY(
    SELECT ROW(k.oid, format('the foreign key %I on %s', k.conname, k.conrelid::regclass), k.confdeltype NOT IN ('a', 'r'),
               ${code}.counts_of(k.confrelid), ${code}.counts_of(k.conrelid))::${code}.tie
    FROM pg_constraint k
    WHERE k.oid = ANY (ARRAY(SELECT tgconstraint FROM pg_trigger WHERE tgrelid = ANY (
            _tables::oid[] || ARRAY(SELECT relid::oid FROM unnest(_tables) t(whole), pg_partition_tree(whole)))))
      AND k.contype = 'f' AND k.conparentid = 0 AND coalesce(pg_partition_root(k.conrelid), k.conrelid) <> ALL (${tables}));
END $switchback$;

-- What has been written on either side of each tie since _before was taken.
CREATE FUNCTION ${code}.written_since(_before ${code}.tie[], _tables regclass[])
RETURNS TABLE (label text, acts_on_delete boolean, parent_gained boolean, parent_lost boolean, child_gained boolean, child_changed boolean)
LANGUAGE plpgsql AS $switchback$
BEGIN
  IF _before <> '{}' THEN
    RETURN QUERY
      SELECT b.label, b.acts_on_delete, (a.parent).inserted <> (b.parent).inserted, (a.parent).deleted <> (b.parent).deleted,
             (a.child).inserted <> (b.child).inserted, ((a.child).updated, (a.child).deleted) <> ((b.child).updated, (b.child).deleted)
      FROM unnest(_before) b JOIN unnest(${code}.ties(_tables)) a USING (id);
  END IF;
END $switchback$;

-- Returns once the records that this transaction wrote have no entry, its own or a later one. A suspension also ends the wait.
CREATE FUNCTION ${code}.await_carried(_xid bigint) RETURNS void LANGUAGE plpgsql ${pinned} SET lock_timeout = '1s' AS $switchback$
DECLARE
  _links integer[] := ARRAY(SELECT link FROM ${move}.links);
  _keys ${code}.key[] := ARRAY(SELECT ROW(${keyNames})::${code}.key FROM ${move}.outbox WHERE link = ANY (_links) AND xid = _xid);
BEGIN
  FOR _try IN 1 .. 600 LOOP
    _keys := ARRAY(SELECT ROW(k.*)::${code}.key FROM unnest(_keys) k
                   WHERE EXISTS (SELECT FROM ${move}.outbox t WHERE t.link = ${linkOfK} AND ${versionMatches} OFFSET 0));
    IF _keys = '{}' THEN
      RETURN;
    END IF;
    PERFORM pg_sleep(0.005);
  END LOOP;
  RAISE SQLSTATE 'SB503' USING MESSAGE = 'its new store has not confirmed that';
END $switchback$;

CREATE OR REPLACE FUNCTION ${sql}.await_carried(_xid bigint) RETURNS void LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
BEGIN
  PERFORM ${code}.await_carried(_xid);
END $switchback$;
GRANT EXECUTE ON FUNCTION ${sql}.await_carried TO PUBLIC;
