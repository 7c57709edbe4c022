-- Deciding on records whose versions cannot say which store is right. These are statements and not functions, because a
-- detached store keeps an earlier release's functions until it has no abandoned write left.

-- name: copied
SELECT after AS "from", CASE WHEN copied THEN upto ELSE copied_to END AS upto
FROM ${move}.ranges WHERE link = ${link} AND (copied OR copied_to IS NOT NULL) ORDER BY id

-- name: enter
-- The row lock has agents take turns, and keeps the readmit from ending before this commits.
SET LOCAL lock_timeout = '2s';
DO $switchback$ BEGIN ${shareStructure} ${shareCarrier} END $switchback$;
SELECT FROM ${move}.links WHERE link = ${link} FOR NO KEY UPDATE;
SELECT ${code}.require_reconciling(${link}, ${epoch})

-- name: not_owed
SELECT ${code}.parts_of(ROW(${keyOfK})::${code}.key) FROM unnest(${code}.keys_of(?::text[])) k
WHERE NOT EXISTS (SELECT FROM ${code}.owed t WHERE ${versionMatches})

-- name: note_paid
INSERT INTO ${code}.paid SELECT ${link} WHERE ${code}.amendment() = ? AND NOT ${code}.owes() ON CONFLICT DO NOTHING RETURNING link

-- name: is_paid
SELECT EXISTS (SELECT FROM ${code}.paid WHERE link = ${link})

-- name: save
SELECT ${code}.save_rows(${code}.parts_of(ROW(${keyOfK})::${code}.key)) FROM unnest(${code}.keys_of(?::text[])) k
WHERE ${code}.has_record(ROW(${keyOfK})::${code}.key)

-- name: prevail
-- A second raise would go unsent by an agent that has passed, and the mirror would then ignore a write with that version.
SELECT ${code}.bump(keys, 1)::text || ${code}.note_changed(${link}, keys)::text
FROM (SELECT ARRAY(
  SELECT DISTINCT ROW(${keyOfK})::${code}.key FROM unnest(${code}.keys_of(?::text[])) k
  WHERE NOT EXISTS (SELECT FROM ${state}.versions t WHERE ${versionMatches} AND t.epoch >= ${epoch}) ORDER BY 1)) due(keys)

-- name: abandoned
SELECT DISTINCT ${code}.parts_of(ROW(${keyOfK})::${code}.key) FROM ${move}.outbox k WHERE link = ${link} AND epoch < ?

-- name: forget_abandoned
DELETE FROM ${move}.outbox WHERE link = ${link} AND epoch < ? RETURNING link

-- name: in_doubt
SELECT EXISTS (SELECT FROM ${move}.links WHERE doubt OR link NOT IN (SELECT link FROM ${code}.valid_fences))

-- name: break_journal
-- For an amendment that finds a restarted server. Its disk may be from before that, and lack changes that no journal names.
SELECT ${code}.break_journal(link) FROM ${move}.links
WHERE doubt OR link NOT IN (SELECT link FROM ${code}.valid_fences);

-- name: has_displaced
SELECT EXISTS (SELECT FROM ${move}.displaced JOIN ${state}.repairs ON id = repair WHERE link = ${link} AND (rows ->> 'in_readmit')::bigint > ${epoch})
