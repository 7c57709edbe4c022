# A move from three shards to one that is cut over, with ids drawn on both sides of the cutover.
shape=(--shards 3 --store other=1)
datasets=(tickets)

fill() {
  for shard in 0 1 2; do
    psql -q -v ON_ERROR_STOP=1 "$(url main-$shard)" -c "
      CREATE TABLE tickets (id bigint PRIMARY KEY, title text);
      CREATE TABLE replies (ticket bigint NOT NULL REFERENCES tickets ON DELETE CASCADE, id bigserial PRIMARY KEY, body text);
      CREATE INDEX ON replies (ticket);
      ALTER SEQUENCE replies_id_seq INCREMENT 3 RESTART $((shard + 3));
      COMMENT ON SEQUENCE replies_id_seq IS 'switchback: any value will do';
      INSERT INTO tickets SELECT n, 't' || n FROM generate_series($shard + 3, 32, 3) n;
      INSERT INTO replies (ticket, body) SELECT id, 'first' FROM tickets"
  done
  printf 'dataset: tickets\nstore: main\nplacement: {column: id, rule: modulo}\ntables: {tickets: {record_key: [id]}, replies: {record_key: [ticket]}}\n' >"$work/dataset.yaml"
  "$switchback" adopt "$work/dataset.yaml"
  printf 'migration: merge-tickets\ndataset: tickets\nreversible_for: 1s\nto: {store: other}\n' >"$work/plan.yaml"
  "$switchback" start "$work/plan.yaml" --wait
  "$switchback" cutover merge-tickets
  for id in 3 4 5; do api PATCH tickets/records/$id '{"title": "after cutover"}' >/dev/null; done
  api PUT tickets/records/40 '{"title": "new", "replies": [{"body": "numbered by the new store"}]}' >/dev/null
  api DELETE tickets/records/6
}
