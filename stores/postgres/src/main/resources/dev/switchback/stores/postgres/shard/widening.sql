-- Widening a column during a migration, which our own views keep anyone else from doing.

-- name: users
-- Those of the user's objects that make the server refuse a change of the column's type.
SELECT DISTINCT pg_describe_object(d.classid, d.objid, 0)
FROM pg_attribute a
JOIN pg_depend d ON (d.refclassid, d.refobjid, d.refobjsubid) = ('pg_class'::regclass, a.attrelid, a.attnum)
WHERE a.attrelid = ?::regclass AND a.attname = ? AND d.deptype = 'n'
  AND d.classid = ANY ('{pg_rewrite,pg_trigger,pg_policy,pg_attrdef,pg_proc,pg_publication_rel}'::regclass[])
  AND (pg_identify_object(d.classid, d.objid, 0)).identity !~ ' on "?switchback[a-z]*_'
ORDER BY 1
