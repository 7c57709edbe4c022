-- An old store that has lost its disk, and has been given its tables again, is adopted at epoch 0 and gets every record from the new one.

-- name: is_bare
-- A dump that is being restored makes our schemas before its tables, and its keys after its rows.
SELECT to_regnamespace(${stateName}) IS NULL AND bool_and(to_regclass(name) IS NOT NULL)
   AND EXISTS (SELECT FROM pg_index WHERE indrelid = to_regclass((${tables})[1]) AND indisunique)
FROM unnest(${tables}) name

-- name: has_rows
EXISTS (SELECT FROM ${table})

-- name: unadmit
-- The tables are locked. Until the move's fences are there, it is as a disk from before the move.
DO $switchback$ BEGIN
  IF ${hasRows} THEN
    RAISE SQLSTATE 'SB503' USING MESSAGE = 'its tables are no longer empty';
  END IF;
END $switchback$;
UPDATE ${state}.boot SET admitted = false;

-- name: was_emptied
SELECT epoch = 0 AND is_old FROM ${state}.state, ${move}.move

-- name: is_copied
SELECT bool_and(copied) IS TRUE FROM ${move}.ranges WHERE link = ?
