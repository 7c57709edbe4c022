-- Looks for a key that has no UTF-8 form. Only a failed conversion tells, so the answer is left in a setting of the transaction.

-- name: search
DECLARE
  _bytes bytea;
BEGIN
  PERFORM set_config('switchback.odd_key', '', true);
  BEGIN
    -- In LATIN1, for one, every byte is a character, and the table need not be read.
    PERFORM convert(string_agg(decode(to_hex(byte), 'hex'), ''), getdatabaseencoding(), 'UTF8') FROM generate_series(128, 255) byte;
    RETURN;
  EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
    NULL;
  END;
  FOR _bytes IN SELECT convert_to(t.${column}::text, getdatabaseencoding()) FROM ${table} t WHERE t.${column}::text COLLATE "C" ~ '[^[:ascii:]]' LOOP
    PERFORM convert(_bytes, getdatabaseencoding(), 'UTF8');
  END LOOP;
EXCEPTION WHEN character_not_in_repertoire OR untranslatable_character THEN
  PERFORM set_config('switchback.odd_key', encode(_bytes, 'escape'), true);
END

-- name: found
SELECT key FROM current_setting('switchback.odd_key') key WHERE key <> ''
