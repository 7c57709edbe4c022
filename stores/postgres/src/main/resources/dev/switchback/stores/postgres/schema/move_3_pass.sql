-- Under release 0.5 any role could learn the pass. The port's transactions that are under way still have the former one.
CREATE TABLE IF NOT EXISTS ${move}.former_pass (pass text PRIMARY KEY, begun_before timestamptz NOT NULL);
INSERT INTO ${move}.former_pass SELECT pass, clock_timestamp() + interval '1 min' FROM ${move}.pass;
UPDATE ${move}.pass SET pass = md5(gen_random_uuid()::text || gen_random_uuid()::text);
