-- The keys of the records that a statement wrote, from its transition tables. sole_layout.sql uses these too, so all is qualified.

-- name: of_rows
SELECT (${key}).*${age} FROM ${rows} t WHERE ${belongs}

-- name: distinct
-- Each key once, in the order in which writers take version rows, and spelled as it was before the statement.
SELECT DISTINCT ON (${keyNames}) ${keyNames}${more} FROM (${aged}) written ORDER BY ${keyNames}, age

-- name: last_age
, pg_catalog.max(age) OVER (PARTITION BY ${keyNames}) AS last_age

-- name: batches
-- Keys that no row has any more come first: a record whose key changed must give up its unique values before it takes them again.
SELECT pg_catalog.array_agg(ROW(${keyNames})::${code}.key ORDER BY n)
FROM (SELECT k.*, pg_catalog.row_number() OVER (ORDER BY last_age, ${keyNames}) AS n FROM (${distinct}) k) numbered
GROUP BY n OPERATOR(pg_catalog./) ${batchSize} ORDER BY n OPERATOR(pg_catalog./) ${batchSize}

-- name: note
    FOR _noted IN ${batches} LOOP
      PERFORM ${code}.note_unfenced(_noted, ${existing});
    END LOOP;
