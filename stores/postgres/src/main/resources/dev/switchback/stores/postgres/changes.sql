-- Living with an ALTER TABLE that someone runs during a migration, and telling what it did.

-- name: pin_table
CREATE VIEW ${view} AS SELECT ${columns}, ctid, tableoid FROM ${table};

-- name: views
-- The old tables' new rules, which the new layout would otherwise silently lack.
CREATE VIEW ${code}.added_rules AS
  SELECT holder AS relation, kind, name FROM ${code}.redefined WHERE was IS NULL AND kind IN (${rules}) AND holder = ANY (${ruledTables});

-- Columns are matched by place, which tells a rename, unless a CASCADE has dropped one and with it our view of the table.
CREATE VIEW ${code}.changed_columns AS
  WITH side AS (
    SELECT present, holder AS relation, name, definition AS type, place,
           CASE WHEN to_regclass(${codeName} || '.migration_in_progress_' || array_position(${tables}, holder) - 1) IS NULL THEN name ELSE place::text END AS match
    FROM (SELECT false AS present, * FROM ${code}.agreed UNION ALL SELECT true, * FROM ${code}.facts()) p WHERE kind = 'column')
  SELECT relation, was.name AS was, now.name AS now, now.type, coalesce(now.place, was.place) AS place
  FROM (SELECT * FROM side WHERE NOT present) was FULL JOIN (SELECT * FROM side WHERE present) now USING (relation, match)
  WHERE (was.name, was.type) IS DISTINCT FROM (now.name, now.type);

-- All the other changes, but for those that go with a column.
CREATE VIEW ${code}.changed_definitions AS
  SELECT * FROM ${code}.redefined r
  WHERE kind <> 'column' AND (unsettled OR with_holder AND was IS NULL)
    -- Whatever names a column that was renamed reads differently, which says nothing new.
    AND NOT (holder IN (SELECT relation FROM ${code}.changed_columns WHERE was IS DISTINCT FROM now AND was IS NOT NULL))
    AND NOT (was IS NULL AND kind IN (${rules}) AND holder = ANY (${ruledTables}))
    AND NOT (kind IN (${ofAColumn}) AND (holder, name) IN (SELECT relation, unnest(ARRAY_REMOVE(ARRAY[was, now], NULL)) FROM ${code}.changed_columns));

-- Which amendment last set each definition here.
CREATE TABLE ${code}.carried (holder text, kind text, name text, amendment integer NOT NULL, make text, PRIMARY KEY (holder, kind, name));

-- name: definitions
SELECT holder, kind, name, root, was, now, make, unmake, unsettled FROM ${code}.changed_definitions ORDER BY holder, kind, name

-- name: hidden
SELECT dependency FROM ${code}.hidden_dependencies WHERE purpose = ? ORDER BY 1 LIMIT 5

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
