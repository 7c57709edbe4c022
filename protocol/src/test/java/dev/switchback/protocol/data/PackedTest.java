package dev.switchback.protocol.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedTest {
    private static final Epoch EPOCH = new Epoch(1L << 40);
    private static final String RECORD = "{\"name\": \"Żółć 😀\", \"notes\": \"" + "x".repeat(1000) + "\"}";
    private static final DataRequest REQUEST = new DataRequest(
            "people",
            63,
            List.of(
                    new Operation(Operation.Kind.PATCH, List.of("é", ""), EPOCH, RECORD, List.of("3.1", "4.2"), null),
                    new Operation(Operation.Kind.DELETE, List.of("7"), Epoch.NONE, null, List.of(), List.of("*"))),
            new LayoutId(5));

    @Test
    void eachMessageIsReadAsItWasWritten() {
        assertThat(Packed.request(Packed.bytes(REQUEST))).isEqualTo(REQUEST);
        for (DataReply reply : List.of(
                new DataReply.Served(List.of()),
                new DataReply.Served(List.of(
                        new RecordResult(RecordResult.Outcome.FOUND, List.of("a", "b"), new Version(EPOCH, 9), RECORD),
                        new RecordResult(RecordResult.Outcome.DELETED, null, Version.parse("0.0"), null))),
                new DataReply.Stale(List.of(new Route(EPOCH, new LayoutId(2)), new Route(Epoch.NONE, new LayoutId(3)))),
                DataReply.failed(412, "precondition_failed", "it has changed"),
                new DataReply.Failed(
                        Problem.refused(List.of(new Blocker("misfit", "no", List.of("1/2"), "mend it")))))) {
            assertThat(Packed.reply(Packed.bytes(reply))).isEqualTo(reply);
        }
    }

    @Test
    void aMessageThatIsCutShortOrTooLongIsRefused() {
        byte[] whole = Packed.bytes(REQUEST);
        for (int length = 0; length <= whole.length + 1; length++) {
            byte[] other = Arrays.copyOf(whole, length);
            if (length != whole.length) {
                assertThatIllegalArgumentException().isThrownBy(() -> Packed.request(other));
            }
        }
    }

    @Test
    void aWrongCountAsksForNoMemory() {
        byte[] served =
                ByteBuffer.allocate(8).putInt(0).putInt(Integer.MAX_VALUE).array();
        assertThatIllegalArgumentException().isThrownBy(() -> Packed.reply(served));
    }

    /** Nodes of two releases would misread each other. The last four outcomes are only of lists, which are never packed. */
    @Test
    void aChangeToTheFormNeedsANewFormat() {
        assertThat(Packed.FORMAT
                        + Arrays.toString(Operation.Kind.values())
                        + Arrays.toString(RecordResult.Outcome.values()))
                .isEqualTo(
                        "switchback/1[GET, PUT, PATCH, DELETE][FOUND, CREATED, UPDATED, DELETED, TOO_LARGE, NOT_UNICODE, PASSED, UNREADABLE]");
    }
}
