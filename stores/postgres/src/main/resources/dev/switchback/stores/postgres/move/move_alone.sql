-- Only an agent of release 0.6 calls this, during a rolling upgrade. Nothing goes by the mark that it sets.

-- name: functions
CREATE FUNCTION ${code}.note_written_alone() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $switchback$
BEGIN
  PERFORM setval(${moveName} || '.written_alone', max(epoch)) FROM ${move}.fences
  HAVING max(epoch) > pg_sequence_last_value((${moveName} || '.written_alone')::regclass);
END $switchback$;
