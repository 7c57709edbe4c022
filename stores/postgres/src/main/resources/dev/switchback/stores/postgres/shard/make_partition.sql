-- Only a move's functions can make room for it, and not those of an earlier release.
BEGIN
  IF to_regproc(${codeName} || '.make_partition') IS NULL THEN
    EXECUTE ${statement};
  ELSE
    PERFORM ${code}.make_partition(${table}, ${statement});
  END IF;
END
