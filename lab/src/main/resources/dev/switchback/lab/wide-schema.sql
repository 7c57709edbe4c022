CREATE TABLE employees (
    id bigint NOT NULL,
    name text NOT NULL,
    email text PRIMARY KEY,
    department integer NOT NULL,
    hired_on date NOT NULL,
    salary numeric NOT NULL,
    address text NOT NULL,
    notes text NOT NULL,
    pay_history jsonb NOT NULL DEFAULT '[]'
)
