-- Storing goes by each row's primary key, and does not know which row became which. Rows of other tables that refer to a row, and
-- triggers that hear of its delete, would take a renumbering for something else. No record shows them, so this asks beforehand.
--
-- A setting says what the other layout has been through:
--
--   keys  an UPDATE has changed a row's key, so any row that goes or changes here may have got another
--   rows  an UPDATE has changed only other columns, which tells the same if rows here both go and come

-- name: functions
-- The foreign keys to a table that do something about its rows, but for those of the _own tables. A child that we cannot read in full may have any row.
CREATE FUNCTION ${code}.references_to(_name text, _own text[])
RETURNS TABLE (name name, child regclass, columns text[], to_primary_key boolean, acts boolean, referred text) LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN QUERY
    SELECT conname, conrelid::regclass, theirs, indisprimary, NOT ARRAY[confdeltype, confupdtype] <@ '{a,r}',
           CASE WHEN has_schema_privilege(connamespace, 'USAGE') AND has_table_privilege(conrelid, 'SELECT') AND NOT row_security_active(conrelid)
             THEN format('EXISTS (SELECT FROM %s c WHERE %s)', conrelid::regclass, (
               SELECT string_agg(format('c.%I = t.%I', ours, parents), ' AND ') FROM unnest(${code}.column_names(conrelid, conkey), theirs) pair(ours, parents)))
             ELSE 'true' END
    FROM pg_constraint JOIN pg_index ON indexrelid = conindid, LATERAL (SELECT ${code}.column_names(confrelid, confkey) AS theirs) parent
    WHERE contype = 'f' AND conparentid = 0 AND (confupdtype <> 'a' OR confdeltype NOT IN ('a', 'r'))
      AND coalesce(pg_partition_root(confrelid), confrelid) = to_regclass(_name)
      AND NOT EXISTS (SELECT FROM unnest(_own) own WHERE to_regclass(own) = coalesce(pg_partition_root(conrelid), conrelid));
END $switchback$;

-- Whether any acts on a value that can pass from one row to another. Asked once for each plan.
CREATE FUNCTION ${code}.has_referred_values(_name text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $switchback$
BEGIN
  RETURN EXISTS (SELECT FROM ${code}.references_to(_name, ${tables}) WHERE acts AND NOT to_primary_key);
END $switchback$;

-- The rows that refer to a value which moves would be deleted, and those of the value whose place it takes would come to refer to it.
CREATE FUNCTION ${code}.require_values_stay(_name text, _table text, _same_record text, _same_row text, _stored text[], _rows anyarray)
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _key record;
  _broken boolean;
BEGIN
  FOR _key IN SELECT *, (SELECT string_agg(format('t.%I = r.%1$I', c), ' AND ') FROM unnest(columns) c) AS same_value
              FROM ${code}.references_to(_name, ${tables}) WHERE acts AND NOT to_primary_key AND columns <@ _stored LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %1$s t ON %2$s AND %3$s AND NOT %4$s WHERE %5$s OR EXISTS (SELECT FROM %1$s t WHERE %4$s AND %5$s))',
                   _table, _key.same_value, _same_record, _same_row, _key.referred) INTO _broken USING _rows;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'the write moves a value of %s to another row, and the action of %I would take or change rows of %s', _name, _key.name, _key.child);
    END IF;
  END LOOP;
END $switchback$;

-- For rows that may only have got another key in the other layout. Until a split's new tables open, nothing may refuse a write.
CREATE FUNCTION ${code}.require_unreferred(_name text, _table text, _same_row text, _own text[], _gone anyarray, _changed anyarray)
RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _key record;
  _broken boolean;
  _trigger name;
BEGIN
  IF ${splitting} AND NOT (SELECT open FROM ${state}.fences WHERE slice = 0) THEN
    RETURN;
  END IF;
  FOR _key IN SELECT * FROM ${code}.references_to(_name, _own) LOOP
    EXECUTE format('SELECT EXISTS (SELECT FROM unnest($1) r JOIN %s t ON %s WHERE %s)', _table, _same_row, _key.referred) INTO _broken USING _gone || _changed;
    IF _broken THEN
      RAISE foreign_key_violation USING MESSAGE = format(
        'it changes the key of a row of %s, which %I on %s would not follow', _name, _key.name, _key.child);
    END IF;
  END LOOP;
  -- A move's landing watches its triggers itself. 8 is DELETE.
  SELECT tgname INTO _trigger FROM pg_trigger JOIN pg_proc p ON p.oid = tgfoid
  WHERE ${splitting} AND _gone IS NOT NULL AND tgrelid = to_regclass(_name) AND NOT tgisinternal AND tgtype & 8 = 8 AND tgenabled <> 'D'
    AND pronamespace::regnamespace::text !~ '^"?switchback[a-z]*_';
  IF FOUND THEN
    RAISE restrict_violation USING MESSAGE = format('it changes the key of a row of %s, which the trigger %I would take for a delete', _name, _trigger);
  END IF;
END $switchback$;

-- name: values_stay
    IF _seen_plain IS NOT TRUE AND (_changed${n} IS NOT NULL OR _gone${n} IS NOT NULL AND _added${n} IS NOT NULL) THEN
      IF NOT ${isPlain} AND ${code}.has_referred_values(${tableName}) THEN
        PERFORM ${code}.require_values_stay(${tableName}, ${tableText}, ${sameRecordText}, ${sameRowText}, ${storedNames}, _changed${n} || _added${n});
      END IF;
    END IF;

-- name: unreferred
    IF (CASE current_setting(${updated}, true) WHEN 'keys' THEN _gone${n} IS NOT NULL OR _changed${n} IS NOT NULL
                                               WHEN 'rows' THEN _gone${n} IS NOT NULL AND _added${n} IS NOT NULL END) THEN
      -- A move lands a whole transaction, whose rows may go, come and change apart. In a shift, one that comes has a changed one's content.
      PERFORM ${code}.require_unreferred(${tableName}, ${tableText}, ${sameRowText}, ${ownTables}, _gone${n}, CASE
        WHEN ${splitting} OR current_setting(${updated}) = 'keys' OR EXISTS (
          SELECT FROM unnest(_changed${n}) r JOIN ${table} t ON ${sameRow} JOIN unnest(_added${n}) a ON ${addedToItsRecord}
          WHERE to_jsonb(t.*) @> (to_jsonb(a.*) - ${identityNames})) THEN _changed${n} END);
    END IF;

-- name: note_update
-- The transition tables have their rows in one order, so this also sees two rows swap their keys.
  IF TG_OP = 'UPDATE' AND current_setting(${updated}, true) IS DISTINCT FROM 'keys' THEN
    _ignored := set_config(${updated}, CASE WHEN EXISTS (
      SELECT row_number() OVER (), ${keyColumns} FROM ${oldRows} t EXCEPT SELECT row_number() OVER (), ${keyColumns} FROM ${newRows} t)
      THEN 'keys' WHEN ${hasList} THEN 'rows' ELSE concat(current_setting(${updated}, true)) END, true);
  ELSIF TG_LEVEL = 'ROW' AND ${code}.ends_a_move(TG_NAME, TG_RELID) THEN
    _ignored := set_config(${updated}, 'keys', true);
  END IF;
