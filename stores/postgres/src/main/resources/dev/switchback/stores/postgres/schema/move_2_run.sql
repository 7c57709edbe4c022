-- Up to release 0.4 a new store committed before the old one had judged the write. Only a readmit settles what is left of those.
DELETE FROM ${state}.boot
WHERE (SELECT NOT is_old FROM ${move}.move) AND EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone);
