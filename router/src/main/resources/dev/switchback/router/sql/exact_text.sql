-- Until the transaction's end, each value reads back from its text as it was. A zone's abbreviation, for one, does not.
SELECT pg_catalog.set_config('DateStyle', 'ISO', true), pg_catalog.set_config('IntervalStyle', 'postgres', true),
       pg_catalog.set_config('extra_float_digits', '3', true), pg_catalog.set_config('array_nulls', 'on', true),
       pg_catalog.set_config('lc_monetary', 'C', true), pg_catalog.set_config('xmloption', 'content', true)
