\set t random_zipfian(1, :tables, 1.1)
\set id random(1, greatest(1, :largest / :t))
UPDATE t:t SET edits = edits + 1 WHERE id = :id
