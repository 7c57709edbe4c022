-- Where both stores draw from a sequence, or several shards do, each new shard keeps to its own turn in a block above the old
-- store's values. A setval that takes it out of there would have numbers repeat, so it is put back and refused.

-- name: functions
CREATE FUNCTION ${code}.past_unreported(_value bigint, _most bigint) RETURNS bigint IMMUTABLE
RETURN _value + least(10000000, greatest(_most - greatest(_value, 0), 0) / 256);

-- One of several shards has its own turn as its START.
CREATE FUNCTION ${code}.strayed(_names text[]) RETURNS text[] LANGUAGE plpgsql SET lock_timeout = '50ms' AS $switchback$
BEGIN
  RETURN ARRAY(
    SELECT name FROM ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass, ${code}.handed(),
      LATERAL (SELECT CASE WHEN name = ANY (_names) AND name <> ALL (handed) THEN ${code}.place_of(seqrelid)::numeric + seqincrement END
               OFFSET 0) p(next)
    WHERE next < greatest(start, seqstart) OR NOT ${hasOneLink} AND seqstart >= start AND (next - seqstart) % seqincrement <> 0);
EXCEPTION WHEN lock_not_available THEN
  -- The transaction that is altering it is asked at its own commit.
  RETURN '{}';
END $switchback$;

-- Nothing tells how far it had come before it was set. So it goes well past where the last offer had it.
CREATE FUNCTION ${code}.return_to_blocks(_names text[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _s record;
BEGIN
  FOR _s IN
    SELECT name, least(seqmax, first + ceil(greatest(past - first, 0) / seqincrement) * seqincrement)::bigint AS home
    FROM ${move}.drawing, ${code}.blocks() JOIN pg_sequence ON seqrelid = name::regclass,
      LATERAL (SELECT greatest(start, seqstart)::numeric AS first,
                      ${code}.past_unreported(greatest(low[n], ${code}.place_of(seqrelid)), most) AS past) p
    WHERE name = ANY (_names)
  LOOP
    PERFORM pg_advisory_xact_lock(${slotLocks}, _s.name::regclass::integer);
    CONTINUE WHEN ${code}.strayed(ARRAY[_s.name]) = '{}';
    PERFORM setval(${putBackAt}, ${code}.micros_of(clock_timestamp())), setval(_s.name, _s.home, false);
    PERFORM setval(${putBackAt}, ${code}.micros_of(clock_timestamp()));
  END LOOP;
END $switchback$;

CREATE FUNCTION ${code}.micros_of(_time timestamptz) RETURNS bigint STABLE RETURN extract(epoch FROM _time) * 1000000;

-- Before a commit. A transaction that was under way when a sequence was put back may have drawn from it while it was out.
CREATE FUNCTION ${code}.require_in_blocks(_used text[]) RETURNS void LANGUAGE plpgsql AS $switchback$
DECLARE
  _strayed text[];
BEGIN
  IF _used <@ ${code}.handed() OR NOT EXISTS (SELECT FROM ${move}.fences WHERE authority AND NOT alone) THEN
    RETURN;
  END IF;
  _strayed := ${code}.strayed(_used);
  IF _strayed <> '{}' THEN
    PERFORM ${code}.return_to_blocks(_strayed);
  ELSIF (pg_sequence_last_value(${putBackAt}) BETWEEN ${code}.micros_of(now()) AND ${code}.micros_of(clock_timestamp())) IS NOT TRUE THEN
    RETURN;
  END IF;
  RAISE USING ERRCODE = CASE WHEN _strayed <> '{}' AND pg_current_xact_id_if_assigned() IS NOT NULL THEN '0A000' ELSE '40001' END,
    MESSAGE = format('switchback: %s was set to numbers that another store or shard gives out, and has been put back',
                     coalesce(_strayed[1], 'a sequence')),
    HINT = 'Until contract it stays within its own block, so leave the setval out, or make it after a rollback.';
END $switchback$;
