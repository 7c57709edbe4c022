-- A composite may hold such a value at any depth, so it is sent through jsonb and back.
CASE WHEN ${isArray} AND ${value}::text LIKE '[%' THEN true
     WHEN ${value}::text ~ '^([{].*)?[(]'
     THEN ${value}::text IS DISTINCT FROM (SELECT v::text FROM jsonb_to_record(jsonb_build_object('v', ${value})) back(v ${type}))
     ELSE false END
