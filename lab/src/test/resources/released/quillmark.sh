# A split, a move and an index's rebuild, all in their windows. OpenSearch's own data is left out.
shape=(--shards 2 --store leave=1 --search)
datasets=(employees leave_requests notes)

fill() {
for shard in 0 1; do
  psql -q -v ON_ERROR_STOP=1 -v shard=$shard "$(url main-$shard)" -f "$examples/schema.sql" -f "$examples/leave-schema.sql" -f - >/dev/null <<'SQL'
ALTER TABLE leave_requests DROP CONSTRAINT leave_requests_employee_id_fkey;
CREATE TABLE leave_comments (
  employee_id bigint, request_id bigint, id bigserial PRIMARY KEY, body text NOT NULL, tags jsonb NOT NULL DEFAULT '[]',
  FOREIGN KEY (employee_id, request_id) REFERENCES leave_requests ON DELETE CASCADE);
CREATE INDEX ON leave_comments (employee_id, request_id);
SELECT setval('leave_comments_id_seq', :shard * 1000 + 1, false), setval('leave_requests_id_seq', :shard * 1000 + 101, false);
COMMENT ON SEQUENCE leave_comments_id_seq IS 'switchback: any value will do';
COMMENT ON SEQUENCE leave_requests_id_seq IS 'switchback: any value will do';
CREATE TABLE notes (id bigint PRIMARY KEY, body text);
INSERT INTO employees SELECT i, 'e' || i, jsonb_build_array(jsonb_build_object('period', '2026-01', 'gross', i + 0.10)) FROM generate_series(2 - :shard, 20, 2) i;
INSERT INTO leave_requests (employee_id, id, first_day, days, reason) SELECT id, id, '2026-02-01', 1, 'rest' FROM employees;
INSERT INTO leave_comments (employee_id, request_id, body, tags) SELECT id, id, 'c' || n, '[1.10]' FROM employees, generate_series(1, id % 3) n;
INSERT INTO notes SELECT id, 'n' FROM employees;
SQL
done
sed s/employees/notes/ "$examples/dataset.yaml" >"$work/notes.yaml"
sed '/^  leave_requests:/a\  leave_comments: {record_key: [employee_id, request_id]}' "$examples/leave-dataset.yaml" >"$work/leave.yaml"
for dataset in "$examples/dataset.yaml" "$work/leave.yaml" "$work/notes.yaml"; do
  "$switchback" adopt "$dataset"
done
for plan in index-employees rebuild-index split-pay-history extract-leave; do
  sed 's/^reversible_for: .*/reversible_for: 1s/' "$examples/$plan.yaml" >"$work/plan.yaml"
  [[ $plan != extract-leave ]] || echo "direct_sql: allow" >>"$work/plan.yaml"
  "$switchback" start "$work/plan.yaml" --wait
done
for shard in 0 1; do
  psql -q -v ON_ERROR_STOP=1 "$(url main-$shard)" -c "ALTER TABLE leave_requests ADD cover text; UPDATE leave_requests SET cover = 'c' || id WHERE id > 10" \
    -c "ALTER TABLE employees ADD email text; UPDATE employees SET email = name || '@example.com' WHERE id > 10"
done
"$switchback" amend extract-leave
"$switchback" amend split-pay-history

# A controller takes a snapshot as it stops, so what follows is in the log alone.
"$switchback" down
"$switchback" up >/dev/null
for migration in extract-leave split-pay-history rebuild-index; do
  "$switchback" verify $migration
  "$switchback" cutover $migration
done
api PUT leave_requests/records/4/40 '{"first_day": "2026-03-01", "days": 2, "reason": "trip", "leave_comments": [{"body": "numbered by the new store"}]}' >/dev/null
api PATCH employees/records/1 '{"pay_history": [{"period": "2026-03", "gross": 7.70}]}' >/dev/null
api PATCH leave_requests/records/1/1 '{"status": "approved"}' >/dev/null
api PATCH notes/records/1 '{"body": "changed"}' >/dev/null
for key in employees/records/2 leave_requests/records/2/2 notes/records/2; do api DELETE $key; done
}
