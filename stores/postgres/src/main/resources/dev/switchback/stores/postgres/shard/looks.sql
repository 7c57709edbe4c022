-- The questions that a look sends together.

-- name: present
SELECT to_regnamespace(?) IS NOT NULL AS state, to_regclass(?) IS NOT NULL AS facts, to_regnamespace(?) IS NOT NULL AS move, to_regnamespace(?) IS NOT NULL AS feed,
       to_regproc(?) IS NOT NULL AS home

-- name: due
SELECT format, (
${neighbours}
) AS rights, (
${partitions}
) AS partitions, (SELECT to_json(z) FROM (
${zone}
) z) AS zone, ${shelf} AS deferred_drops, ${spent} AS spent,
 ${restored} AS restored, ${overhauled} AS overhauled, (
${cascadeStop}
) AS cascade_stop FROM ${state}.state

-- name: restored
-- No run has this name, so it asks only about the place.
NOT ${state}.is_at_home('none')

-- name: end_earlier_run
DELETE FROM ${state}.boot WHERE token = ${token} AND admitted AND (SELECT max(epoch) FROM ${state}.fences) < ${epoch} RETURNING token

-- name: end_earlier_run_of_link
DO $switchback$ BEGIN
  DELETE FROM ${state}.boot WHERE token = ${token};
  IF FOUND AND ${isOld} AND to_regproc(${codeName} || '.note_unsent') IS NOT NULL THEN
    PERFORM ${code}.note_unsent();
  END IF;
END $switchback$

-- name: with_stamp_and_triggers
SELECT look.*, (
${stamp}
) AS stamp, ARRAY(SELECT * FROM (
${disabledTriggers}
) disabled WHERE ${mirroring} AND NOT look.shape_changed) AS disabled_triggers
FROM (
${look}
OFFSET 0) look

-- name: of_a_move
SELECT (SELECT token FROM ${state}.boot) AS boot, (SELECT to_json(m)::text FROM ${move}.move m) AS moving, (SELECT format FROM ${move}.move) AS format,
       to_regclass(?) IS NOT NULL AS keeps_displaced

-- name: last_change
(SELECT coalesce(last_change, '') FROM ${code}.reading WHERE fingerprint = look.fingerprint)

-- name: with_obstacles
SELECT look.*, ${lastChange} AS last_change, EXISTS (SELECT FROM pg_subscription_rel) AS subscribes,
       EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending) AS has_half_detached
FROM (
${look}
OFFSET 0) look
