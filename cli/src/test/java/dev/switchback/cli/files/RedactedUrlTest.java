package dev.switchback.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RedactedUrlTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            postgresql://app:secret@db:5432/hr | postgresql://app@db:5432/hr
            POSTGRES://app:secret@db/hr | postgres://app@db/hr
            postgresql://app:se@cr:et@db/hr | postgresql://app@db/hr
            postgresql://app:se?cr#et@db/hr | postgresql://app@db/hr
            postgresql://app:secret%2F@[::1]:5432,db2:5433/hr | postgresql://app@[::1]:5432,db2:5433/hr
            postgresql://:secret@db | postgresql://db
            postgresql://db/hr?password=secret | postgresql://db/hr
            postgresql://db:5432/hr?user=a@b&Password=secret&sslmode=require | postgresql://db:5432/hr?user=a@b&sslmode=require
            postgresql://app:secret@db/hr?sslpassword=secret | postgresql://app@db/hr
            """)
    void takesThePasswordsOut(String typed, String sent) {
        assertThat(RedactedUrl.parse(typed)).isEqualTo(new RedactedUrl(sent, true));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://app@db:5432/hr?sslmode=require",
                "postgresql://db",
                "postgresql:///hr?host=/run/postgresql",
                "postgresql://[::1]/hr"
            })
    void leavesOtherUrlsAlone(String typed) {
        assertThat(RedactedUrl.parse(typed)).isEqualTo(new RedactedUrl(typed, false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "postgresql://app:secret/x@db/hr",
                "postgresql://app:123/secret@db/hr",
                "postgresql://app:secret",
                "postgresql://db/hr?password=x&secret",
                "postgresql://db:5432?password=x@secret",
                "host=db password=secret",
                "jdbc:postgresql://db/hr?password=secret"
            })
    void refusesAnUnclearUrlWithoutRepeatingIt(String typed) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RedactedUrl.parse(typed))
                .withMessageNotContaining("secret");
    }

    @Test
    void aPasswordIsKeptForItsOwnHostsAlone() {
        assertThat(RedactedUrl.pgpassLines("postgres://app:a+b%40c:d%5C@one,two:6432/shop"))
                .containsExactly("one:5432:*:app:a+b@c\\:d\\\\", "two:6432:*:app:a+b@c\\:d\\\\");
        assertThat(RedactedUrl.pgpassLines("postgresql://app@one/shop?sslmode=require&password=x"))
                .containsExactly("one:5432:*:*:x");
        assertThat(RedactedUrl.pgpassLines("postgresql://app@one/shop")).isEmpty();
    }
}
