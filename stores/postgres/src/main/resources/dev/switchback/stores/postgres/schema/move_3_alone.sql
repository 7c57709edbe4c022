-- The last epoch at which a write had no second copy; see move_alone.sql. A sequence, so that writers wait for no lock.
-- Nothing is known of the time before, so such a write is assumed.
CREATE SEQUENCE IF NOT EXISTS ${move}.written_alone MINVALUE 0;
SELECT setval(${moveName} || '.written_alone', coalesce(max(epoch), 0)) FROM ${move}.fences;
