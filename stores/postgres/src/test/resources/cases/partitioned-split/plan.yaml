dataset: {accounts: [id], entries: [account]}
to:
  keep: [accounts, entries]
  drop_at_contract: [accounts.tags]
  create: |
    CREATE TABLE tags (account integer REFERENCES accounts ON DELETE CASCADE ON UPDATE CASCADE, n bigint, tag text, PRIMARY KEY (account, n))
      PARTITION BY LIST (n);
    CREATE TABLE tags_first PARTITION OF tags FOR VALUES IN (1);
    CREATE TABLE tags_later PARTITION OF tags DEFAULT;
  tables:
    tags: {record_key: [account], rows: 'SELECT id AS account, n, tag FROM record, unnest(tags) WITH ORDINALITY u(tag, n)'}
  record: SELECT id, name, ARRAY(SELECT tag FROM tags WHERE account = a.id ORDER BY n) AS tags FROM accounts a
