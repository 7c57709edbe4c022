CREATE TABLE pay_periods (employee_id ${keyType} NOT NULL, period text NOT NULL, gross numeric NOT NULL);
