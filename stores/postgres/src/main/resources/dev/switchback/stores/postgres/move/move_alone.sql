-- Whether the old store has taken a write with no second copy. An agent remembers that, in case this disk is lost.

-- name: functions
CREATE FUNCTION ${code}.note_written_alone() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM setval(${moveName} || '.written_alone', max(epoch)) FROM ${move}.fences
  HAVING max(epoch) > pg_sequence_last_value((${moveName} || '.written_alone')::regclass);
END $switchback$;

-- name: last_written
-- No row unless the link serves alone, and has been upgraded to keep the mark.
SELECT epoch FROM pg_sequence_last_value(to_regclass(${moveName} || '.written_alone')) epoch
WHERE epoch IS NOT NULL AND EXISTS (SELECT FROM ${code}.valid_fences WHERE link = ${link} AND alone)
