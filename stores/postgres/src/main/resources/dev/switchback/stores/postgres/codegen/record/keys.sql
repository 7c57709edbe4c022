-- Keys whose equality is not their text's: 1.0 and 1.00 are one numeric key, as Ann and ann are one citext key.

-- name: put_operators_on_path
-- An operator is found by the search path. Off it, citext would be compared as text, though it is indexed and sorted as citext.
SELECT set_config('search_path', concat_ws(', ', nullif(current_setting('search_path'), ''), string_agg(quote_ident(nspname), ', ' ORDER BY nspname)), true),
       set_config('switchback.operator_schemas', concat_ws(' ', current_setting('switchback.operator_schemas', true), string_agg(oid::text, ' ')), true)
FROM pg_namespace
WHERE nspname <> ALL (current_schemas(true)) AND oid IN (
  SELECT o.oprnamespace FROM unnest(?::text[]) name JOIN pg_index i ON i.indrelid = to_regclass(name) AND i.indisunique
  JOIN pg_opclass c ON c.oid = ANY (i.indclass) AND c.oid >= 16384 JOIN pg_amop a ON a.amopfamily = c.opcfamily JOIN pg_operator o ON o.oid = a.amopopr)
HAVING count(*) > 0

-- name: functions
-- The key as its record's root row spells it, if there is one. That spelling is its document's id in an index.
CREATE FUNCTION ${code}.as_stored(k ${code}.key) RETURNS ${code}.key LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN coalesce((SELECT ${rootKey} FROM ${root} t WHERE ${rootMatches}), k);
END $switchback$;

-- name: keep_spelling
-- A version row has the spelling from before the write, so that an index is told of an id that is no longer the record's.
, (${keyNames}) = ROW(${keyOfExcluded})

-- name: spelled_otherwise
-- A condition: the row t spells its record's key in another way than the root row, which a record cannot tell.
${code}.parts_of(${key}) COLLATE "C" <> ${code}.parts_of(${code}.as_stored(${key}))

-- name: with_other_spellings
-- The keys in _parts, also as their records spell them and as the outbox does. A negative size says that this has been done.
CASE WHEN _size < 0 THEN ${code}.keys_of(_parts) ELSE ARRAY(
  SELECT DISTINCT ON (${code}.parts_of(spelled) COLLATE "C") spelled
  FROM unnest(${code}.keys_of(_parts)) k, LATERAL (
    SELECT unnest(ARRAY[ROW(${keyOfK})::${code}.key, ${storedKeyOfK}])
    UNION ALL
    SELECT ROW(${keyNames})::${code}.key FROM ${feed}.outbox t WHERE layout = ${layout} AND ${versionMatches}) known(spelled)) END

-- name: is_its_id
${code}.parts_of(_w._key) COLLATE "C" = ${code}.parts_of(${keyOfRecord})
