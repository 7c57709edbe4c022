-- Up to release 0.7 a mark could pass a commit that had yet to land, so the next readmit compares every record.
-- The highest number would say that the store has gone on alone.
UPDATE ${move}.marks SET whole_after = greatest(whole_after, 9223372036854775806);
