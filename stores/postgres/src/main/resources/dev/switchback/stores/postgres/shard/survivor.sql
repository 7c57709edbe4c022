-- Whether this disk had come to serve alone at the epoch. Tables alone are asked, so it works on the functions of any release.

-- name: in_a_move
SELECT bool_and(alone AND epoch >= ?) IS TRUE FROM ${move}.fences

-- name: ordinary
SELECT bool_or(epoch >= ?) IS TRUE FROM ${state}.fences
