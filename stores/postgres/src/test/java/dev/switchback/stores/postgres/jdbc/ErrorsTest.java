package dev.switchback.stores.postgres.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @ParameterizedTest
    @CsvSource({
        "0A000, get_relation_info, UNREACHABLE",
        "0A000, RevalidateCachedQuery, FAILED",
        "54000, GetNewTransactionId, FAILED",
        "54000, GetNewMultiXactId, FAILED",
        "0A000, tsvectorin, REJECTED",
        "54000, index_form_tuple_context, REJECTED"
    })
    void noRecordIsBlamedForTheStateOfItsServer(String code, String routine, Kind kind) {
        StoreException failure = Errors.translate(error("SFEHLER", "C" + code, "Mnein", "R" + routine));

        assertThat(Errors.ofRecords(Errors.ofWrite(failure)).kind()).isEqualTo(kind);
    }

    private static StoreException raisedIn(String context) {
        return Errors.translate(error("SFEHLER", "C23514", "M73917", "Rexec_stmt_raise", "W" + context));
    }

    private static SQLException error(String... fields) {
        return new PSQLException(new ServerErrorMessage(String.join("\0", fields)));
    }
}
