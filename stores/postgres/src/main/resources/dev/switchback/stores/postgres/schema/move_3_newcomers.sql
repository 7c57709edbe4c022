-- For move_newcomers.sql.
CREATE TABLE ${move}.newcomers (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid()::uuid, -- the simulator's gives text
  relation text NOT NULL,
  columns text NOT NULL,
  content text NOT NULL);
CREATE INDEX ON ${move}.newcomers (relation, hashtext(columns), hashtext(content));
CREATE TABLE ${move}.newcomers_due (relation text PRIMARY KEY);
