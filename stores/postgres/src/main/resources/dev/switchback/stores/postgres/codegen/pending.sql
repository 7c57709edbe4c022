-- When a write is mirrored within one database.
--
-- The setting ${underWay} has an entry for each piece of work on the dataset's tables that has begun and not ended.

-- name: hold
    _ignored := set_config(${underWay}, concat('(storing)', current_setting(${underWay}, true)), true);

-- name: resume
    _ignored := set_config(${underWay}, ${code}.without_entry(current_setting(${underWay}, true), '(storing)'), true);

-- name: functions
CREATE FUNCTION ${code}.without_entry(_entries text, _entry text) RETURNS text IMMUTABLE
RETURN CASE strpos(_entries, _entry) WHEN 0 THEN _entries ELSE overlay(_entries PLACING '' FROM strpos(_entries, _entry) FOR length(_entry)) END;

-- name: begin_request
${holdMirror}

-- name: end_request
${resumeMirror}
