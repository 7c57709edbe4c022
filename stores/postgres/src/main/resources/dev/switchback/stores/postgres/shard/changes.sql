-- Living with an ALTER TABLE that someone runs during a migration, and telling what it did.

-- name: pin_table
CREATE VIEW ${view} WITH (security_invoker) AS SELECT ${columns}, ctid, tableoid FROM ${table};

-- name: views
-- The old tables' new rules, which the new layout would otherwise silently lack.
CREATE VIEW ${code}.added_rules AS
  SELECT holder AS relation, kind, name FROM ${code}.redefined WHERE was IS NULL AND kind IN (${rules}) AND holder = ANY (${ruledTables});

-- Columns are matched by place, which tells a rename, unless a CASCADE has dropped one and with it our view of the table.
CREATE VIEW ${code}.changed_columns AS
  WITH side AS (
    SELECT present, holder AS relation, name, definition AS type, place,
           CASE WHEN (array_position(${tables}, holder) - 1)::text = ANY (ARRAY(SELECT pinned FROM (${pins}) v))
                THEN place::text ELSE name END AS match
    FROM (SELECT false AS present, * FROM ${code}.agreed UNION ALL SELECT true, * FROM ${code}.facts()) p WHERE kind = 'column')
  SELECT relation, was.name AS was, now.name AS now, now.type, coalesce(now.place, was.place) AS place
  FROM (SELECT * FROM side WHERE NOT present) was FULL JOIN (SELECT * FROM side WHERE present) now USING (relation, match)
  WHERE (was.name, was.type) IS DISTINCT FROM (now.name, now.type);

-- All the other changes, but for those that go with a column.
CREATE VIEW ${code}.changed_definitions AS
  WITH r AS MATERIALIZED (TABLE ${code}.redefined)
  -- A trigger that was made again just as it was has lost its guard.
  SELECT f.holder, f.kind, f.name, f.root, f.definition AS was, f.definition AS now, f.make, f.unmake, false AS with_holder, true AS unsettled
  FROM r JOIN ${code}.facts() f ON (f.holder, f.kind, f.name) = (r.holder, 'trigger', r.name)
  WHERE r.kind = 'guard on' AND r.unsettled AND (f.holder, f.kind, f.name) NOT IN (SELECT holder, kind, name FROM r)
  UNION ALL
  SELECT * FROM r
  WHERE kind NOT IN ('column', 'guard on') AND (unsettled OR with_holder AND was IS NULL)
    -- Whatever names a column that was renamed reads differently, which says nothing new.
    AND NOT (holder IN (SELECT relation FROM ${code}.changed_columns WHERE was IS DISTINCT FROM now AND was IS NOT NULL))
    AND NOT (was IS NULL AND kind IN (${rules}) AND holder = ANY (${ruledTables}))
    AND NOT (kind IN (${ofAColumn}) AND (holder, name) IN (SELECT relation, unnest(ARRAY_REMOVE(ARRAY[was, now], NULL)) FROM ${code}.changed_columns));

-- Which amendment last set each definition here.
CREATE TABLE ${code}.carried (holder text, kind text, name text, amendment integer NOT NULL, make text, PRIMARY KEY (holder, kind, name));

-- The states of the catalog in which amend has looked at this disk.
CREATE TABLE ${code}.surveyed (mark text PRIMARY KEY);

-- The keys that move_keys.sql has added count as carried, so that contract leaves them out. No amendment has this number.
CREATE VIEW ${code}.given_keys AS SELECT * FROM ${code}.carried WHERE kind = 'constraint' AND amendment = -1;

-- name: definitions
-- An enum's statement goes by labels, and so would take a label that was renamed and then added again for one that has stayed.
-- The oldest values tell. Their renames come first, for a disk from before both. But a dump makes all values anew, in one transaction
-- and in their order, and then none is older than one that was added before it.
SELECT holder, kind, name, root, was, now, coalesce(CASE WHEN NOT dumped THEN renames END, '') || make AS make, unmake, unsettled, renames IS NOT NULL AS added_and_renamed,
       CASE WHEN kind = 'partition' AND now IS NOT NULL THEN (SELECT sum(pg_relation_size(relid)) = 0 FROM pg_partition_tree(to_regclass(name))) END IS TRUE AS empty_partition
FROM ${code}.changed_definitions,
LATERAL (SELECT CASE WHEN kind = 'type' AND was LIKE '{%' THEN was::text[] END, CASE WHEN kind = 'type' AND now LIKE '{%' THEN now::text[] END) labels(earlier, later),
LATERAL (SELECT 'DO ' || quote_literal(
                  format('BEGIN IF ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = to_regtype(%L) ORDER BY enumsortorder) = %L THEN ', holder, was)
                  || string_agg(format('ALTER TYPE %s RENAME VALUE %L TO %L;', holder, earlier[place], enumlabel), ' ' ORDER BY place DESC) || ' END IF; END') || ';'
         FROM (SELECT enumlabel, row_number() OVER (ORDER BY enumsortorder) AS place
               FROM (SELECT * FROM pg_enum WHERE enumtypid = CASE WHEN cardinality(later) > cardinality(earlier) THEN to_regtype(holder) END
                     ORDER BY oid LIMIT cardinality(earlier)) oldest) placed
         WHERE enumlabel <> earlier[place]) enum(renames),
LATERAL (SELECT earlier <@ later AND count(DISTINCT xmin::text) = 1
         FROM (SELECT xmin FROM pg_enum WHERE enumtypid = CASE WHEN renames IS NOT NULL THEN to_regtype(holder) END ORDER BY oid LIMIT cardinality(earlier) + 1) oldest) made(dumped)
ORDER BY holder, kind, name

-- name: note_survey
INSERT INTO ${code}.surveyed SELECT md5(${code}.catalog_mark(objects, words)) FROM ${code}.reading
ON CONFLICT (mark) DO UPDATE SET mark = excluded.mark RETURNING mark

-- name: was_surveyed
SELECT EXISTS (SELECT FROM ${code}.surveyed WHERE mark = ANY (?))

-- name: gained_rules
SELECT holder, kind, name, root, was, now, make, unmake, unsettled,
       false AS added_and_renamed, false AS empty_partition
FROM ${code}.redefined WHERE was IS NULL AND NOT with_holder AND kind IN (${rules}) ORDER BY 1, 2, 3

-- name: alter_the_mapping
-- Whether a column has gone or has another type, which only a CASCADE that took our view of its table can have done.
SELECT EXISTS (SELECT FROM ${code}.changed_columns
               WHERE was IS NOT NULL AND (relation, was) NOT IN (SELECT relation, was FROM (${renamed}) renamed))

-- name: with_changed_traits
-- The tables where something has changed that decides which columns a layout stores, and how.
SELECT DISTINCT holder FROM ${code}.redefined
WHERE holder = root AND kind IN ('expression of', 'identity of', 'NOT NULL on') AND was IS NOT NULL
  AND (holder, name) NOT IN (SELECT relation, was FROM (${renamed}) renamed)

-- name: table_as_agreed
-- Takes and gives what catalog.sql tells of a table.
SELECT t || jsonb_build_object(
  'columns', ARRAY(
    SELECT c || (SELECT jsonb_build_object('not_null', bool_or(kind = 'NOT NULL on'),
                                           'generated', bool_or(kind = 'expression of'),
                                           'always_identity', bool_or(kind = 'identity of' AND definition = 'ALWAYS'))
                 FROM (SELECT kind, definition FROM ${code}.agreed WHERE (holder, name) = (t ->> 'name', c ->> 'name')
                       UNION ALL SELECT 'column', '') facts)
    FROM jsonb_array_elements(t -> 'columns') WITH ORDINALITY listed(c, place) ORDER BY place))
FROM (SELECT ?::jsonb) given(t)

-- name: renamed_columns
SELECT relation, was, now FROM ${code}.changed_columns WHERE now <> was AND (relation, was, type) IN (${notedColumns})

-- name: generation
SELECT format('GENERATED ALWAYS AS (%s) %s', pg_get_expr(adbin, adrelid), CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END)
FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = ?::regclass AND attname = ?

-- name: agreed_columns
SELECT holder, name, definition FROM ${code}.agreed WHERE kind = 'column'

-- name: sealed_columns
-- The same for functions of format 2.
SELECT relation, name, type FROM ${code}.sealed WHERE kind = 'column'

-- name: function_texts
SELECT prosrc FROM pg_proc WHERE pronamespace = ${codeName}::regnamespace AND strpos(prosrc, ' h USING (') > 0

-- name: view_of_layout
-- Each store of a move has only its own layout, as the old one.
SELECT pg_get_viewdef(oid) FROM (${pins}) p WHERE pinned IN (?, 'old') ORDER BY pinned = 'old'

-- name: only_gained_partitions
SELECT bool_and(kind = 'partition' AND was IS NULL) IS TRUE FROM ${code}.redefined WHERE unsettled

-- name: to_plan
-- The columns are compared as the record's fields. Not as they are known, since with no move the mark leaves some out.
SELECT holder, kind, name, definition, unmake, root FROM ${code}.read_facts() read, unnest(read.facts)
WHERE definition IS NOT NULL AND kind NOT IN ('column', 'blind spots') ORDER BY holder, kind, name

-- name: agree_as_planned
WITH planned AS (SELECT * FROM json_populate_recordset(NULL::${code}.fact, ${planned})),
unplanned AS (
  DELETE FROM ${code}.agreed WHERE kind NOT IN ('column', 'blind spots') AND (root IS NOT NULL OR holder IN (SELECT holder FROM planned))
    AND (holder, kind, name) NOT IN (SELECT holder, kind, name FROM planned WHERE definition IS NULL))
INSERT INTO ${code}.agreed SELECT * FROM planned WHERE definition IS NOT NULL

-- name: held
SELECT holder, kind, name, f.definition, r.unsettled IS TRUE AS altered, coalesce(c.amendment, 0) AS amendment
FROM (SELECT * FROM ${code}.facts() WHERE definition IS NOT NULL) f
FULL JOIN ${code}.redefined r USING (holder, kind, name) FULL JOIN ${code}.carried c USING (holder, kind, name)

-- name: unmake
SELECT unmake FROM ${code}.facts() WHERE (holder, kind, name) = (?, ?, ?)

-- name: note_carried
INSERT INTO ${code}.carried VALUES (?, ?, ?, ?, ?)
ON CONFLICT (holder, kind, name) DO UPDATE SET amendment = excluded.amendment, make = excluded.make RETURNING amendment

-- name: agree_on_built
SELECT ${code}.agree(json_agg(r)) FROM (SELECT holder, kind, name FROM ${code}.redefined WHERE kind = 'index' AND was IS NULL) r;

-- name: has_lost_a_pin
-- Functions that have no such views at all are an earlier release's.
SELECT count(*) BETWEEN 1 AND (SELECT cardinality(tables) - 1 FROM ${state}.state)
FROM (${pins}) p WHERE pinned ~ '[0-9]'

-- name: amended_rules
SELECT holder AS relation, kind, name FROM ${code}.carried JOIN ${code}.facts() USING (holder, kind, name)
WHERE kind IN ('constraint', 'index', 'NOT NULL on') ORDER BY 1, 2, 3

-- name: dropped_rules
SELECT holder, kind, name FROM ${code}.carried WHERE kind IN ('constraint', 'index')

-- name: unfollowed_columns
-- During a migration they wait for amend instead.
SELECT holder || '.' || name FROM ${code}.redefined
WHERE kind = 'column' AND (SELECT expansion IS NULL FROM ${state}.state) AND to_regnamespace(${moveName}) IS NULL ORDER BY 1 LIMIT 5

-- name: late_settings
-- An amendment may have brought these before their index was built, and the design may hold earlier ones.
SELECT make FROM ${code}.carried
WHERE (kind = 'option of' OR kind = 'setting' AND name IN ('cluster', 'replica identity')) AND make <> '' AND NOT (SELECT is_old FROM ${move}.move)

-- name: if_it_still_fits
BEGIN ${statement} EXCEPTION WHEN undefined_object OR undefined_table OR undefined_column OR wrong_object_type OR feature_not_supported THEN NULL; END

-- name: at_the_end
-- The user's triggers without their guards, and the comments that came before what they are on.
WITH fact AS MATERIALIZED (SELECT * FROM ${code}.facts())
SELECT make FROM (
  SELECT 1, make FROM fact WHERE kind = 'trigger' AND (holder, name) IN (SELECT holder, name FROM fact WHERE kind = 'guard on')
  UNION ALL SELECT 2, make FROM ${code}.carried WHERE kind = 'comment on' AND make IS NOT NULL AND NOT (SELECT is_old FROM ${move}.move)
  UNION ALL SELECT 3, make FROM fact WHERE kind = 'comment on' AND name LIKE 'trigger %') s(turn, make) ORDER BY turn

-- name: hidden
SELECT dependency FROM ${code}.hidden_dependencies WHERE purpose = ? ORDER BY 1 LIMIT 5

-- name: in_words
SELECT DISTINCT CASE WHEN to_regclass(relation) IS NULL THEN format('%s was renamed or dropped', relation)
                     WHEN relation NOT IN (SELECT unnest(tables) FROM ${state}.state) THEN format('the group gained the table %s', relation)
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
