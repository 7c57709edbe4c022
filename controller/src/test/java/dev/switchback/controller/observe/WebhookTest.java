package dev.switchback.controller.observe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.History;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                            | must hold a URL
            hooks.invalid/secret                          | must begin with a URL
            https://hooks.invalid/a secret                | must begin with a URL
            ftp://hooks.invalid/secret                    | must begin with a URL
            http://hooks.invalid/secret                   | must have an https URL
            http://127.0.0.1.invalid/secret               | must have an https URL
            https://ann:secret@hooks.invalid/             | no password
            https://hooks.invalid/;Bearer secret          | only the token
            https://hooks.invalid/;secret;another         | second line
            """)
    void aFileThatWillNotDoIsRefusedWithoutQuotingIt(String lines, String why) {
        assertThatThrownBy(() -> Webhook.parse(lines.replace(';', '\n')))
                .hasMessageContaining(why)
                .hasMessageNotContaining("secret")
                .hasNoCause();
    }

    @Test
    void anActorsNameCannotMentionAChannel() {
        Notice notice = Notice.step(
                new History.Entry(7, Instant.EPOCH, "<!channel>", "pause", "split", Epoch.NONE, "split is paused"));

        assertThat(notice.text()).isEqualTo("split: pause by ‹!channel› (split is paused)");
        assertThat(notice.actor()).isEqualTo("<!channel>");
    }
}
