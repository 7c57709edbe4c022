package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.bank.Bank;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.hibernate.JDBCException;
import org.junit.jupiter.api.Test;

/** Two copies of a Hibernate application: one with the driver's defaults, and one that lets it prepare again. */
class HibernateIT extends SameNameScenario {
    private static final int SWAPS = 3;

    private final List<String> failuresWithDefaults = new CopyOnWriteArrayList<>();

    @Test
    void itRunsUnchangedThroughANewRuleAndAWiderKeyAndItsTotalsBalance() {
        database().execute(Bank.SCHEMA);
        adopt("{dataset: accounts, store: main, tables: {accounts: {record_key: [id]}}}");
        Bank plain = closedAtTheEnd(new Bank(jdbcUrl("")));
        Bank healing = closedAtTheEnd(new Bank(jdbcUrl("&autosave=conservative")));
        Repeater first = new Repeater(() -> giftAndNoteFailure(plain));
        Repeater second = new Repeater(() -> gift(healing));
        try (first;
                second) {
            LongSupplier slower = () -> Math.min(first.done(), second.done());
            forwardBackAndOn(
                    draft("accounts", "ALTER TABLE accounts ALTER holder SET NOT NULL"), migration + "-rule", slower);
            assertThat(failuresWithDefaults).isEmpty();

            forwardBackAndOn(draft("accounts", "ALTER TABLE accounts ALTER id TYPE bigint"), migration, slower);
        }

        // The server refuses a prepared statement whose result has changed type, as it does after a plain ALTER TABLE.
        assertThat(failuresWithDefaults)
                .hasSizeLessThanOrEqualTo(SWAPS * Bank.CONNECTIONS)
                .allMatch("0A000"::equals);
        long committed = first.done() + second.done() - failuresWithDefaults.size();
        assertThat(database().sum("SELECT count(*) FROM transfers")).isEqualTo(committed);
        assertThat(database().sum("SELECT count(*) FROM accounts")).isEqualTo(Bank.FOUNDERS + committed);
        assertThat(database().sum(Bank.UNBALANCED)).isZero();
        assertThat(database().sum("SELECT max(pg_column_size(id)) FROM accounts"))
                .isEqualTo(Long.BYTES);
    }

    private static void gift(Bank bank) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        bank.gift(1 + random.nextInt(Bank.FOUNDERS), "friend", 1 + random.nextInt(100));
    }

    private void giftAndNoteFailure(Bank bank) {
        try {
            gift(bank);
        } catch (JDBCException failure) {
            failuresWithDefaults.add(failure.getSQLState());
        }
    }

    private String jdbcUrl(String options) {
        return database().jdbcUrl(0) + options;
    }
}
