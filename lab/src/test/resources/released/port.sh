# A group that is cut over, a table whose name is swapped, and a move that is detached.
shape=(--shards 1 --store other=1)
datasets=(events notes)

sql() { psql -q -v ON_ERROR_STOP=1 "$(url main-0)" -c "$1"; }
on_the_port() {
  PGPASSWORD=$(awk -F: '$4 == "switchback" { print $5; exit }' "$PGPASSFILE") \
    psql -q -v ON_ERROR_STOP=1 "postgresql://switchback@$(jq -r '.sql[0]' "$work/up.json")/$1" -c "$2"
}
adopt() { printf 'dataset: %s\nstore: main\n%s\n' "$1" "$2" >"$work/dataset.yaml" && "$switchback" adopt "$work/dataset.yaml"; }
start() { sed -E "s/^migration: .*/migration: $1/; s/^reversible_for: .*/reversible_for: 1s/" >"$work/plan.yaml" && "$switchback" start "$work/plan.yaml" --wait; }
move() { printf 'migration: m\ndataset: %s\nreversible_for: 1s\nto: {store: other}\n' "$1" | start "move-$1"; }

fill() {
  sql "CREATE TABLE customers (id serial PRIMARY KEY, name text);
    CREATE TABLE orders (id serial PRIMARY KEY, customer int NOT NULL REFERENCES customers ON DELETE CASCADE);
    CREATE TABLE payments (id serial PRIMARY KEY, customer int REFERENCES customers ON DELETE RESTRICT, \"order\" int REFERENCES orders ON DELETE CASCADE);
    INSERT INTO customers (name) SELECT 'c' || n FROM generate_series(1, 20) n;
    INSERT INTO orders (customer) SELECT id FROM customers ORDER BY id;
    INSERT INTO payments (customer, \"order\") VALUES (1, 1);
    CREATE TABLE events (id serial PRIMARY KEY, what text);
    INSERT INTO events (what) SELECT name FROM customers;
    CREATE TABLE notes (id int PRIMARY KEY, body text);
    INSERT INTO notes SELECT id, name FROM customers"
  adopt shop 'group: [customers, orders, payments]'
  adopt events 'tables: {events: {record_key: [id]}}'
  adopt notes 'tables: {notes: {record_key: [id]}}'
  move shop
  move notes
  "$switchback" plan --dataset events --alter 'ALTER TABLE events ALTER id TYPE bigint' | start widen-events
  for migration in move-shop move-notes widen-events; do "$switchback" cutover $migration; done
  on_the_port shop "INSERT INTO customers (name) VALUES ('after cutover'); DELETE FROM customers WHERE id = 2"
  sql "INSERT INTO events (what) VALUES ('after the swap')"
  "$switchback" rollback move-notes --detach
  on_the_port notes "UPDATE notes SET body = 'after the detach' WHERE id = 1"
}
