-- What a store does with the move's own tables when it goes on for good with no other store: at the move's end, on a disk that is
-- restored after that, and in a copy that is freed. The agent sends these, so they work on the functions of any release.

-- name: take_over
-- What a handoff, a readmit or a detach would have had it take. A link that serves alone has been through one of those.
DO $take_over$ BEGIN
  IF NOT EXISTS (SELECT FROM ${move}.fences WHERE NOT alone) THEN
    RETURN;
  END IF;
  -- Another agent may have opened the store meanwhile, and its sequences must not then be set again.
  ${shareStructure}
  ${lockCarrier}
  IF to_regproc(${codeName} || '.store_before_amending') IS NOT NULL THEN
    WHILE ${code}.store_before_amending() LOOP
    END LOOP;
  END IF;
  IF to_regproc(${codeName} || '.put_due_added') IS NOT NULL THEN
    PERFORM ${code}.put_due_added();
  END IF;
  IF to_regproc(${codeName} || '.begin_drawing') IS NOT NULL THEN
    PERFORM ${code}.begin_drawing(link) FROM (SELECT DISTINCT link FROM ${move}.fences WHERE NOT alone) links;
  END IF;
END $take_over$;

-- name: may_be_torn
-- A readmit or a catch-up sends records in pages, whatever their transactions. It sends the old store some only after a restart.
EXISTS (SELECT FROM ${move}.links l, ${move}.move
        WHERE reconciling AND (doubt OR NOT is_old) AND EXISTS (SELECT FROM ${move}.fences WHERE link = l.link AND NOT alone))

-- name: keep_added
-- The values of columns that only the other store had. That store alone could tell whether a column of the same name here is
-- theirs, so they are not put into it. Those from before an amendment that has carried all of its values are spent.
DO $keep_added$
DECLARE
  _since integer := 0;
BEGIN
  IF to_regclass(${moveName} || '.added') IS NULL THEN
    RETURN;
  END IF;
  IF to_regclass(${codeName} || '.paid') IS NOT NULL THEN
    _since := CASE WHEN NOT EXISTS (SELECT link FROM ${move}.links EXCEPT TABLE ${code}.paid) THEN ${code}.amendment() ELSE 0 END;
  END IF;
  IF EXISTS (${waitingValues}) THEN
${makeKept}
    INSERT INTO ${kept}.rows (source, reason, fields) ${waitingValues};
  END IF;
END $keep_added$;

-- name: waiting_values
-- Those that are due are in repairs already.
SELECT r ->> 'relation', 'amend had yet to carry its added columns', (r -> 'identity') || (r -> 'values')
FROM ${move}.added, jsonb_array_elements(rows) r
WHERE amendment >= _since AND r -> 'due' IS NULL AND jsonb_strip_nulls(r -> 'values') <> '{}'

-- name: may_have_served
-- Of a new store. A cutover needs a verdict, and closed fences do not tell whether they were ever open.
SELECT EXISTS (SELECT FROM ${move}.links WHERE verified_round > 0)
