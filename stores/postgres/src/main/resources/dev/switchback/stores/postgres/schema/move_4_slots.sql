-- In the new store: the slots of move_slots.sql, which its links share, and the note that move_bystanders.sql leaves.
CREATE SEQUENCE ${move}.held_up;
DO $switchback$
DECLARE
  _number integer;
BEGIN
  FOR _number IN
    SELECT generate_series(0, least(greatest(64, 16 * (SELECT count(*) FROM ${move}.links)), 256)) FROM ${move}.move WHERE NOT is_old
  LOOP
    EXECUTE format('CREATE SEQUENCE %s.slot_%s MINVALUE -9223372036854775807 START 1', ${moveName}, _number);
  END LOOP;
END $switchback$;
