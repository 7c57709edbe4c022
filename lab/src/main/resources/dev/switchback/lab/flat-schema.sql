CREATE TABLE employees (
    id bigint PRIMARY KEY,
    name text NOT NULL,
    department integer NOT NULL,
    hired_on date NOT NULL,
    salary numeric NOT NULL,
    address text NOT NULL
)
