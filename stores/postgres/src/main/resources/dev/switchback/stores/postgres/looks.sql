-- The questions that a look sends together.

-- name: present
SELECT to_regnamespace(?) IS NOT NULL AS state, to_regclass(?) IS NOT NULL AS facts, to_regnamespace(?) IS NOT NULL AS move, to_regnamespace(?) IS NOT NULL AS feed

-- name: due
SELECT format, (
${neighbours}
) AS neighbours, (
${partitions}
) AS partitions FROM ${state}.state

-- name: with_stamp_and_triggers
SELECT look.*, (
${stamp}
) AS stamp, ARRAY(SELECT * FROM (
${disabledTriggers}
) disabled WHERE ${mirroring} AND NOT look.shape_changed) AS disabled_triggers
FROM (
${look}
OFFSET 0) look
