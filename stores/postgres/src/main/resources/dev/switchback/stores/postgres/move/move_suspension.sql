-- Going on without a link's new store for a while. Each step is a compare-and-set, so a late or repeated call does nothing.
-- They are statements and not functions, because an earlier release's functions are replaced only while both stores answer.

-- name: begin
-- It takes no fence lock, so that no open transaction keeps the waiting writes from their acknowledgements.
UPDATE ${move}.links SET readmit = ${epoch}
WHERE link = ${link} AND readmit < ${epoch} AND ${boot} = (SELECT token FROM ${code}.running)
  AND NOT EXISTS (SELECT FROM ${move}.fences WHERE link = ${link} AND epoch >= ${epoch})

-- name: vouch
-- A restarted server opens no link while another is in doubt. The controllers have named this run for the link, so its
-- own doubt ends here, and it stays closed for now.
DO $switchback$ BEGIN
  IF (SELECT count(*) FROM ${move}.links) = 1 OR EXISTS (SELECT FROM ${code}.valid_fences WHERE link = ${link}) THEN
    RETURN;
  END IF;
  PERFORM ${code}.lock_fences(${waitMs});
  IF ${code}.record_run(${link}, ${epoch}, ${boot}) THEN
    UPDATE ${move}.fences SET authority = false, alone = false WHERE link = ${link};
    UPDATE ${move}.links SET doubt = false WHERE link = ${link};
  END IF;
END $switchback$

-- name: suspend
-- From here on nothing is posted. The version rows tell what the new stores have missed. The links go in one transaction, or one of them
-- could take its half of a transaction whose other half has no entry to ride along by.
DO $switchback$
DECLARE
  _links integer[];
BEGIN
  PERFORM ${code}.lock_fences(${waitMs});
  _links := ARRAY(SELECT link FROM unnest(ARRAY[${links}]) link WHERE ${code}.record_run(link, ${epoch}, ${boot}));
  IF EXISTS (SELECT FROM ${move}.links WHERE doubt AND link <> ALL (_links))
     AND EXISTS (SELECT FROM ${move}.fences WHERE link = ANY (_links) AND NOT authority) THEN
    RAISE SQLSTATE 'SB425' USING MESSAGE = 'its sequences wait until every shard that it is linked with has been reconciled';
  END IF;
  PERFORM ${code}.serve_alone(link, ${epoch}) FROM unnest(_links) link;
  UPDATE ${move}.links SET readmit = ${epoch}, reconciling = true WHERE link = ANY (_links);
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
