package dev.switchback.examples.quillmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SqlTest {
    /** 421 and 503 tell a router or a client to send the request again, so neither may cover a commit in doubt. */
    @ParameterizedTest
    @CsvSource({
        "SB421,421",
        "23000,422",
        "22P02,422",
        "40001,503",
        "40P01,503",
        "08001,503",
        "08006,504",
        "08007,504",
        "57P01,504",
        ",504"
    })
    void theStatusSaysWhatBecameOfTheTransaction(String state, int status) {
        assertThat(Sql.replyTo(new SQLException("failed", state)).status()).isEqualTo(status);
    }
}
