-- A move's everyday calls concern a few rows, and to plan a statement costs ten times as much as to run it. So each
-- table's statements are also written out, as branches of one function. The server plans only those that a session takes.

-- name: functions
-- The table's branch, or null if its statements are to be planned afresh. A table's plans take some 200 kB, so a session
-- keeps only those of the first tables that it meets.
CREATE FUNCTION ${code}.branch_of(_name text) RETURNS integer LANGUAGE plpgsql STABLE AS $switchback$
DECLARE
  _branch integer := ${branches}::jsonb -> _name;
  _kept text := coalesce(current_setting(${plansKept}, true), '');
BEGIN
  IF strpos(_kept, '<' || _branch || '>') = 0 THEN
    IF cardinality(string_to_array(_kept, '>')) > ${mostKept} THEN
      RETURN NULL;
    END IF;
    _kept := set_config(${plansKept}, _kept || '<' || _branch || '>', false);
  END IF;
  RETURN _branch;
END $switchback$;

-- Runs the one of the statements that _branch names, where the first has that number.
CREATE FUNCTION ${code}.branching(_statements text[], _first integer) RETURNS text LANGUAGE plpgsql AS $switchback$
DECLARE
  _half integer := cardinality(_statements) / 2;
BEGIN
  RETURN CASE WHEN _half = 0 THEN coalesce(_statements[1], 'NULL;')
    ELSE format(E'IF _branch < %s THEN\n%s\nELSE\n%s\nEND IF;', _first + _half,
                ${code}.branching(_statements[:_half], _first),
                ${code}.branching(_statements[_half + 1:], _first + _half)) END;
END $switchback$;

-- name: written_out
DO $switchback$ BEGIN
  EXECUTE format('CREATE FUNCTION %s.%s AS %L', ${codeName}, ${signature},
    E'#variable_conflict use_column\nBEGIN\n' || ${code}.branching(ARRAY(
      SELECT ${statement}
      FROM unnest(${code}.member_names()) WITH ORDINALITY n, ${code}.member(n.n) m ORDER BY ordinality), 1) || E'\nEND');
END $switchback$;

-- name: reading
-- The planner asks about a rewrite, and plans again after one.
format('RETURN (SELECT (%s) WHERE %s.require_no_rewrite(%L));', ${code}.reading(m), ${codeName}, ARRAY[m.source])

-- name: storing
format('CASE $2 WHEN ''update'' THEN %s; WHEN ''insert'' THEN %s; ELSE %s; END CASE;', VARIADIC ARRAY(
  -- With the limit the planner expects one row, and so searches the key's index however small the table is now.
  SELECT CASE WHEN change = 'update' AND m.assignments = '' OR m.columns = '' THEN 'RAISE syntax_error'
              ELSE ${code}.storing(m, change, '(SELECT * FROM unnest($1) LIMIT cardinality($1))') END
  FROM unnest('{update, insert, delete}'::text[]) change))

-- name: trigger
-- For the tables that have this key, in these columns.
CREATE FUNCTION ${code}.${function}() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER ${pinned} AS $switchback$
#variable_conflict use_column
DECLARE
  _old jsonb[];
  _new jsonb[];
  _size integer;
  _ignored text;
BEGIN
  -- A session plans the rest again for each trigger.
  IF ${hasMoreTables} AND ${code}.branch_of(TG_ARGV[0]) IS NULL THEN
    EXECUTE ${code}.capturing(TG_ARGV[0], TG_RELID, TG_OP, TG_LEVEL);
    RETURN NULL;
  END IF;
  IF TG_OP = 'UPDATE' THEN
    SELECT array_agg(${key}), max(t." size"), ${oldKeys} INTO _new, _size, _old FROM ${newRows};
  ELSIF TG_OP = 'INSERT' THEN
    SELECT array_agg(${key}), max(t." size") INTO _new, _size FROM ${newRows};
  ELSE
    _old := ${oldKeys};
  END IF;
  IF cardinality(coalesce(_old, _new)) > ${few} THEN
    EXECUTE ${code}.capturing(TG_ARGV[0], TG_RELID, TG_OP, TG_LEVEL);
  ELSE
    _ignored := concat(${code}.note_writer(), CASE WHEN coalesce(_old, _new) <> '{}'
                                                   THEN ${code}.captured(TG_ARGV[0], _old, _new, _size, TG_LEVEL) END);
  END IF;
  RETURN NULL;
END $switchback$;

-- name: old_keys
ARRAY(SELECT ${key} FROM (SELECT ${keyColumns} FROM old_rows r(${places}) LIMIT ${few} + 1) t)

-- name: new_rows
(SELECT ${keyColumns}, pg_column_size(r.*) AS " size" FROM new_rows r(${places}) LIMIT ${few} + 1) t
