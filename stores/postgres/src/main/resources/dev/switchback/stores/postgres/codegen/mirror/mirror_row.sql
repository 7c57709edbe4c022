-- Where a plan maps nothing, and only gives tables other types or rules, each new row follows from one old row and
-- gives that row back. A write then needs none of its record's other rows, however many there are.
--
-- These forms only ever accept a row. At any doubt their caller undoes their work and mirrors the whole record, which
-- alone decides what is a misfit and what a writer is told.

-- name: shared
-- Whether every statement under way is a writer's own on an old table. Any other may have left a record half written
-- in the new ones.
CREATE FUNCTION ${code}.only_old_under_way() RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN NOT EXISTS (
    SELECT FROM regexp_matches(current_setting(${underWay}, true), '[(]([0-9]+)?', 'g') entry(id)
    WHERE coalesce(pg_partition_root(id[1]::oid), id[1]::oid) = ANY (${newTables}) IS NOT FALSE);
END $switchback$;

-- A row whose address changes is deleted and inserted, which these would take for its end.
CREATE FUNCTION ${code}.acts_on_delete(_table regclass) RETURNS boolean LANGUAGE plpgsql AS $switchback$
BEGIN
  RETURN EXISTS (
    SELECT FROM (SELECT _table UNION SELECT relid FROM pg_partition_tree(_table)) m(member)
    JOIN pg_trigger ON tgrelid = member AND tgtype & 8 > 0 JOIN pg_proc p ON p.oid = tgfoid
    WHERE pronamespace <> ${codeName}::regnamespace
      AND proname NOT IN ('RI_FKey_noaction_del', 'RI_FKey_restrict_del'));
END $switchback$;

-- name: function
-- What tells a row from every other, in both layouts.
CREATE TYPE ${addressType} AS (${addressDefinition});

-- Raises the record's version if _claims, and tells whether the new layout now holds what the old has at this address.
-- That is read anew, since a trigger of the user's may have written it again. _before and _after say whether the
-- statement found a row there, and whether it left one.
CREATE FUNCTION ${function}(_at ${addressType}, _before boolean, _after boolean, _claims boolean, _event text)
RETURNS boolean LANGUAGE plpgsql AS $switchback$
#variable_conflict use_column
DECLARE
  k ${code}.key := ${keyOfAddress};
  _fits boolean;
  _outer text;
  _ignored text;
BEGIN
  -- An amendment's values are owed by the record, and a misfit that owes them keeps its rows.
  IF NOT _at IS NOT NULL OR ${code}.owes() THEN
    RETURN false;
  END IF;
  IF _claims THEN
${lockRoot}
    UPDATE ${state}.versions t
    SET epoch = greatest(t.epoch, (SELECT epoch FROM ${state}.fences WHERE slice = ${sliceOfK})), counter = counter + 1
    WHERE ${versionMatches} AND mirrored = ${mirror} AND ${seesBothLayouts};
    IF NOT FOUND THEN
      -- The record has not been copied, so this row must be all of it.
      IF NOT (${isLoneRoot}) THEN
        RETURN false;
      END IF;
      _ignored := ${code}.bump(ARRAY[k], 1);
    END IF;
  END IF;
  -- Partitions may each hold a row with one key.
  IF ${sharesAddress} THEN
    RETURN false;
  END IF;
${updateInPlace}
  -- A misfit has no new rows, and this write may be the one that makes it fit.
  IF EXISTS (SELECT FROM ${state}.misfits t WHERE ${versionMatches})
     OR EXISTS (SELECT FROM ${code}.postponed t WHERE ${versionMatches})
     OR NOT (${leavesNoOrphan}) THEN
    RETURN false;
  END IF;
${store}
END $switchback$;

-- name: update_in_place
  IF _before AND _after THEN
${beginStoring}
${update}
${endStoring}
    IF _fits IS NOT NULL THEN
      RETURN _fits;
    END IF;
  END IF;

-- name: update
    UPDATE ${table} t SET ${assignments} FROM (${wanted}) r WHERE ${isAtAddress} RETURNING ${givesBack} INTO _fits;

-- name: compare
    SELECT ${givesBack} INTO _fits FROM ${table} t, (${wanted}) r WHERE ${isAtAddress};

-- name: wanted
SELECT ${converted}, ROW(${oldValues}) AS _present FROM ${oldTable} o WHERE ${oldIsAtAddress}

-- name: store
  IF _event = 'UPDATE' AND NOT _after AND ${code}.acts_on_delete(${tableName}) THEN
    RETURN false;
  END IF;
${beginStoring}
  IF _after THEN
    WITH r AS (${wanted})
    INSERT INTO ${table} AS t (${names}) OVERRIDING SYSTEM VALUE
    SELECT ${names} FROM r WHERE NOT EXISTS (SELECT FROM ${table} t WHERE ${isAtAddress})
    RETURNING (SELECT ${givesBack} FROM r) INTO _fits;
  END IF;
  IF _fits IS NULL THEN
    -- A key that its new type cuts or rounds may lead to another record's row.
    DELETE FROM ${table} t WHERE ${isAtAddress} AND NOT EXISTS (SELECT FROM ${oldTable} o WHERE ${oldIsAtAddress})
    RETURNING record_image_eq(ROW(${addressBack})::${addressType}, $1) INTO _fits;
  END IF;
  IF _fits IS NULL THEN
${update}
  END IF;
${endStoring}
  RETURN _fits IS TRUE;

-- name: store_nothing
  -- Both layouts have this table.
  RETURN true;
