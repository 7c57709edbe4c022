package dev.switchback.agent.move.stream;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.traffic.Confirmer;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What SQL hears when it has read or committed behind an outbox that does not end. */
class LinkConfirmerTest {
    private static final LayoutId LAYOUT = new LayoutId(1);
    private static final Outbox.Taken MORE =
            new Outbox.Taken(Epoch.NONE, false, false, List.of(), true, new Parcel(1, List.of()));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogIsToldFromAnOutage(boolean mirrorIsUp) throws InterruptedException {
        assertThat(((DataReply.Failed) settle(mirrorIsUp, 77)).problem().code())
                .isEqualTo(mirrorIsUp ? SettleRequest.BACKLOG : Blocker.MIRROR_UNAVAILABLE);
    }

    @Test
    void aReaderWaitsForABacklogButNotForAStoreThatIsDown() throws InterruptedException {
        assertThat(settle(true, 0)).isEqualTo(Confirmer.BACKLOG);
        assertThat(((DataReply.Failed) settle(false, 0)).problem().code()).isEqualTo(SettleRequest.MIRROR_DOWN);
    }

    private static DataReply settle(boolean mirrorIsUp, long transaction) throws InterruptedException {
        Outbox own = fake(Outbox.class, Map.of("take", _ -> MORE, "clear", _ -> true));
        Outbox mirror = fake(Outbox.class, mirrorIsUp ? Map.of("land", _ -> true) : Map.of());
        Courier courier = new Courier(
                own,
                mirror,
                "leave-0",
                Thread.ofPlatform().daemon()::start,
                new Express(new Distance(1), Duration.ZERO, Runnable::run),
                () -> {},
                new FakeMisfits());
        StorePair ends = new StorePair(
                0,
                new End("main-0", LAYOUT, null, null, null, null, null),
                null,
                courier,
                null,
                null,
                null,
                null,
                null);
        try {
            return new LinkConfirmer(ends, false, false)
                    .settle(new SettleRequest(
                            "people", LAYOUT, new SqlTicket.Part(0, List.of(new Epoch(1))), transaction, false));
        } finally {
            courier.retire();
        }
    }
}
