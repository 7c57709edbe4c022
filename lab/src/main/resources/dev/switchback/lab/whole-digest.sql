-- One number for all rows of all tables.
SELECT mod(sum((xpath('//sum/text()', query_to_xml(
  format('SELECT sum(hash_record_extended(t.*, hashtext(%1$L))) FROM public.%1$I t', tablename),
  false, true, '')))[1]::text::numeric), 1e18)
FROM pg_tables WHERE schemaname = 'public'
