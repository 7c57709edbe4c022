-- The constraints that a move's new store gets just before the first of its links serves alone.

-- name: enter
SELECT pg_advisory_xact_lock_shared(${structureLock})

-- name: take_turn
-- It gives no row to a call that comes late, under another move.
SELECT layout FROM ${move}.move WHERE layout = ? AND NOT is_old FOR UPDATE

-- name: claim
-- It gives no row for one that another link has added, or that an amendment has dropped or made.
INSERT INTO ${code}.carried (holder, kind, name, amendment) VALUES (?, 'constraint', (parse_ident(?))[1], ${code}.amendment())
ON CONFLICT DO NOTHING RETURNING name
