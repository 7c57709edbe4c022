-- Living with an ALTER TABLE that someone runs during a migration, and telling what it did.

-- name: pin_table
CREATE VIEW ${view} AS SELECT ${columns}, ctid, tableoid FROM ${table};

-- name: parts
-- The tables' columns, and the old tables' rules, which the new layout would otherwise silently lack. It takes no lock.
CREATE VIEW ${code}.parts AS
  SELECT t.name AS relation, (t.n - 1)::integer AS number, 'column' AS kind, a.attname::text AS name,
         (row_number() OVER (PARTITION BY t.n ORDER BY a.attnum))::integer AS place, format_type(a.atttypid, a.atttypmod) AS type
  FROM ${state}.state s, unnest(s.tables) WITH ORDINALITY t(name, n), pg_attribute a
  WHERE a.attrelid = to_regclass(t.name) AND a.attnum > 0 AND NOT a.attisdropped
  UNION ALL
  SELECT t.name, NULL, rule.kind, rule.name, NULL, NULL
  FROM unnest(${ruledTables}) t(name), LATERAL (
    SELECT 'constraint', conname::text FROM pg_constraint WHERE conrelid = to_regclass(t.name) AND contype IN ('c', 'f', 'p', 'u', 'x') AND conparentid = 0
    UNION ALL
    SELECT 'NOT NULL on', attname FROM pg_attribute WHERE attrelid = to_regclass(t.name) AND attnum > 0 AND attnotnull AND NOT attisdropped
    UNION ALL
    SELECT 'index', relname FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid
    WHERE i.indrelid = to_regclass(t.name) AND i.indisvalid
      AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = i.indrelid AND conindid = i.indexrelid AND contype <> 'f')) rule(kind, name);

-- As they were when these functions were made.
CREATE TABLE ${code}.sealed AS TABLE ${code}.parts WITH NO DATA;

CREATE VIEW ${code}.added_rules AS
  SELECT relation, kind, name FROM ${code}.parts WHERE kind <> 'column' EXCEPT SELECT relation, kind, name FROM ${code}.sealed;

-- Columns are matched by place, which tells a rename, unless a CASCADE has dropped one and with it our view of the table.
CREATE VIEW ${code}.changed_columns AS
  WITH side AS (
    SELECT *, CASE WHEN to_regclass(${codeName} || '.migration_in_progress_' || number) IS NULL THEN name ELSE place::text END AS match
    FROM (SELECT false AS present, * FROM ${code}.sealed UNION ALL SELECT true, * FROM ${code}.parts) p WHERE kind = 'column')
  SELECT relation, was.name AS was, now.name AS now, now.type, coalesce(now.place, was.place) AS place
  FROM (SELECT * FROM side WHERE NOT present) was FULL JOIN (SELECT * FROM side WHERE present) now USING (relation, match)
  WHERE (was.name, was.type) IS DISTINCT FROM (now.name, now.type);

-- name: in_words
SELECT DISTINCT CASE WHEN to_regclass(relation) IS NULL THEN format('%s was renamed or dropped', relation)
                     WHEN was IS NULL THEN format('%s gained the column %s', relation, now)
                     WHEN now IS NULL THEN format('%s lost the column %s', relation, was)
                     WHEN was <> now THEN format('%s.%s was renamed to %s', relation, was, now)
                     ELSE format('%s.%s became %s', relation, now, type) END
FROM ${code}.changed_columns
UNION ALL
SELECT format('%s gained the %s %s', relation, kind, name) FROM ${code}.added_rules r
WHERE kind <> 'NOT NULL on' OR NOT EXISTS (SELECT FROM ${code}.changed_columns c WHERE (c.relation, c.now) = (r.relation, r.name))
ORDER BY 1 LIMIT 10

-- name: disabled_triggers
SELECT DISTINCT format('%s on %s', g.tgname, g.tgrelid::regclass) FROM ${code}.triggers t JOIN pg_trigger g USING (oid) WHERE NOT t.armed ORDER BY 1 LIMIT 10
