# Torture took a retyped column's default for lost
Status: the test was wrong, and is mended. Found by seed 7305.

It set a default on `employees.name` while a swap had made that `varchar(5000)`, and after contract looked for `'default 1'::text`.
PostgreSQL prints that default as `'default 1'::character varying`, so the probe could not find it. It now takes either type, and still only that value.
This was traced from the run's timeline and the code. Its databases were not looked at.
