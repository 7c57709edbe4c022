-- Going on without a link's new store for a while. Each step is a compare-and-set, so a late or repeated call does nothing.
-- They are statements and not functions, because an earlier release's functions are replaced only while both stores answer.

-- name: begin
-- It takes no fence lock, so that no open transaction keeps the waiting writes from their acknowledgements.
UPDATE ${move}.links SET readmit = ${epoch}
WHERE link = ${link} AND readmit < ${epoch} AND ${boot} = (SELECT token FROM ${code}.running)
  AND NOT EXISTS (SELECT FROM ${move}.fences WHERE link = ${link} AND epoch >= ${epoch})

-- name: suspend
-- From here on nothing is posted. The version rows tell what the new store has missed.
DO $switchback$ BEGIN
  PERFORM ${code}.lock_fences(${waitMs});
  IF ${code}.record_run(${link}, ${epoch}, ${boot}) THEN
    PERFORM ${code}.serve_alone(${link}, ${epoch});
    UPDATE ${move}.links SET readmit = ${epoch}, reconciling = true WHERE link = ${link};
  END IF;
END $switchback$

-- name: resume
DO $switchback$ BEGIN
  PERFORM ${code}.lock_fences(${waitMs});
  UPDATE ${code}.valid_fences SET alone = false
  WHERE link = ${link} AND alone AND epoch = ${epoch} AND (SELECT reconciling FROM ${move}.links WHERE link = ${link});
END $switchback$

-- name: forget_verdict
-- The agents then run the present round again for this link. Differences that were found while it was behind mean nothing.
WITH forgotten AS (
  UPDATE ${move}.links SET round = 0, round_fingerprint = NULL, verified_round = 0, verdict_fingerprint = NULL
  WHERE link = ${link} AND readmit = ${epoch} AND reconciling RETURNING link)
DELETE FROM ${move}.differences WHERE link IN (SELECT link FROM forgotten)
