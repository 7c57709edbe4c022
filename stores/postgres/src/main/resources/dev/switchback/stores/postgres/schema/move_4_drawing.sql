-- For move_ceilings.sql and move_handed.sql. The counters are sequences, so that every snapshot sees them at once.
CREATE SEQUENCE ${move}.round MINVALUE 0;
CREATE SEQUENCE ${move}.put_back_at MINVALUE 0;  -- microseconds since 1970
CREATE TABLE ${move}.drawing (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  draws boolean,                           -- whether it has the sequences that change hands; at first the old store does
  passed_at bigint,                        -- the epoch at which it last gave them up
  uncalled text[],                         -- those of them that had not been called since they were set
  rested bigint[],                         -- how far each came while this store did not have it
  converted text[] NOT NULL DEFAULT '{}',  -- those that change hands although the design, which is 0.6's, does not say so
  round bigint,                            -- the last offer that the other store is known to have
  low bigint[],
  high bigint[],
  granted_at timestamptz);

-- Release 0.6 lent the new store a stretch of values. A loan that is in use goes on as a sequence that has changed hands.
INSERT INTO ${move}.drawing (draws, converted)
SELECT CASE WHEN is_old THEN serves OR lent = '{}' ELSE borrowed <> '{}' END, coalesce(borrowed, '{}')
FROM (SELECT (SELECT is_old FROM ${move}.move) AS is_old, EXISTS (SELECT FROM ${move}.fences WHERE authority) AS serves) store,
  LATERAL (SELECT ARRAY(SELECT name FROM ${move}.loans WHERE returned_at IS NULL) AS lent,
                  ARRAY(SELECT name FROM ${move}.loans WHERE serves AND returned_at IS NULL AND boot = (
                    SELECT token FROM ${state}.boot WHERE started_at = pg_postmaster_start_time())) AS borrowed) loans;
SELECT setval(${moveName} || '.round', (max(stamp) % 10000000 << 32) + bool_or(authority)::integer) FROM ${move}.fences;
