CREATE TABLE pay_periods (employee_id ${keyType}, period text, gross numeric NOT NULL, PRIMARY KEY (employee_id, period));

-- It writes only the rows that differ. Without the setting it would keep a plan made while the table was empty.
CREATE FUNCTION mirror_pay_history() RETURNS trigger LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF TG_OP = 'DELETE' THEN
        DELETE FROM pay_periods WHERE employee_id = OLD.${key};
        RETURN NULL;
    END IF;
    WITH wanted AS (SELECT * FROM jsonb_to_recordset(NEW.pay_history) p(period text, gross numeric)),
         gone AS (DELETE FROM pay_periods WHERE employee_id = NEW.${key} AND period NOT IN (SELECT period FROM wanted))
    INSERT INTO pay_periods
    SELECT NEW.${key}, period, gross
    FROM (SELECT * FROM wanted EXCEPT SELECT period, gross FROM pay_periods WHERE employee_id = NEW.${key}) changed
    ON CONFLICT (employee_id, period) DO UPDATE SET gross = excluded.gross;
    RETURN NULL;
END $$;

CREATE TRIGGER mirror_pay_history AFTER INSERT OR DELETE OR UPDATE OF pay_history ON employees
FOR EACH ROW EXECUTE FUNCTION mirror_pay_history();

SET enable_seqscan = off;
SET jit = off;
