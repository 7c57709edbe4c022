-- What amend asks of an object that has the name of one which it is to make.

-- name: defining_a_type
-- The definitions that would be its facts, if the dataset used it. They read the same only under the search path of read_facts.
WITH u AS (SELECT 'pg_type'::regclass AS class, ?::regtype::oid AS id)
SELECT definition FROM u, pg_identify_object(u.class, u.id, 0) o, LATERAL (${objects}) x(keyword, owner, acl, definition, make, version)
UNION ALL SELECT pg_get_constraintdef(oid) FROM u JOIN pg_constraint ON contypid = u.id AND contype = 'c'
UNION ALL SELECT 'DEFAULT ' || pg_get_expr(typdefaultbin, 0) FROM u JOIN pg_type ON oid = u.id AND typdefaultbin IS NOT NULL
UNION ALL SELECT 'NOT NULL' FROM u JOIN pg_type ON oid = u.id AND typnotnull
