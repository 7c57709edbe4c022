-- To pass over an uncommitted row, the server climbs through every savepoint that is open around it. So the entries of a transaction
-- with thousands of nested savepoints would cost each scan of an outbox seconds, and the writers of other records wait for those
-- scans. Such entries wait here instead, and go to the outbox as their transaction commits, when it has no savepoints left.

-- name: table
CREATE TABLE ${schema}.late_posts (LIKE ${outbox} INCLUDING DEFAULTS);
ALTER TABLE ${schema}.late_posts REPLICA IDENTITY FULL;

CREATE FUNCTION ${schema}.post_late() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $late$
BEGIN
  INSERT INTO ${outbox} VALUES (NEW.*);
  DELETE FROM ${schema}.late_posts WHERE ctid = NEW.ctid;
  RETURN NULL;
END $late$;
REVOKE EXECUTE ON FUNCTION ${schema}.post_late FROM PUBLIC;

CREATE CONSTRAINT TRIGGER post_late AFTER INSERT ON ${schema}.late_posts INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION ${schema}.post_late();
ALTER TABLE ${schema}.late_posts ENABLE ALWAYS TRIGGER post_late;

-- name: many_so_far
-- A condition: this transaction has been asked more often than the server has room for its subtransactions.
pg_catalog.set_config('switchback.posts', (pg_catalog.concat('0', pg_catalog.current_setting('switchback.posts', true))::bigint
  OPERATOR(pg_catalog.+) 1)::pg_catalog.text, true)::bigint OPERATOR(pg_catalog.>) 64

-- name: in_savepoint
-- A condition: this version row was written in a subtransaction.
NOT ${row}.xmin OPERATOR(pg_catalog.=) pg_catalog.pg_current_xact_id()::pg_catalog.xid
