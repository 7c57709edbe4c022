package dev.switchback.stores.postgres.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Errors as PostgreSQL 15 words them under another {@code lc_messages}, which only a superuser can set. */
class ErrorsTest {
    /** {@code RedactionTest} shows that the driver adds the second error. */
    @Test
    void aPanicLeavesTheOutcomeUnknownInAnyLanguage() {
        assertThat(Errors.translate(error("SОШИБКА", "C53100", "Mfull")).kind()).isEqualTo(Kind.FAILED);

        SQLException panic = error("SПАНИКА", "C53100", "Mfull");
        panic.setNextException(new SQLException("An I/O error occurred", "08006"));
        assertThat(Errors.translate(panic).kind()).isEqualTo(Kind.LOST);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "PL/pgSQL-Funktion %s Zeile 1 bei RAISE",
                "PL/pgSQL関数%sの1行目 - RAISE",
                "функция PL/pgSQL %s, строка 1, оператор RAISE"
            })
    void aUsersFunctionIsToldFromOursInAnyLanguage(String context) {
        StoreException theirs = raisedIn(context.formatted("check_switchback_rollout(switchbackfn_staff.key)"));
        assertThat(theirs.getMessage()).isEqualTo("a trigger or function raised SQLSTATE 23514");
        assertThat(theirs.writersMessage()).isEqualTo("73917");

        assertThat(raisedIn(context.formatted("switchbackfn_staff.write()"))).hasMessage("73917");
    }

    private static StoreException raisedIn(String context) {
        return Errors.translate(error("SFEHLER", "C23514", "M73917", "Rexec_stmt_raise", "W" + context));
    }

    private static SQLException error(String... fields) {
        return new PSQLException(new ServerErrorMessage(String.join("\0", fields)));
    }
}
