-- name: function
-- Whether two records differ only in how a retyped column spells its value, as 3 and 3.00 do.
CREATE FUNCTION ${code}.same_values(_a ${code}.record, _b ${code}.record) RETURNS boolean LANGUAGE plpgsql STABLE AS $switchback$
BEGIN
  RETURN ${sameValues};
END $switchback$;
