package dev.switchback.agent.move;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Side;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrapped SQL hears when it has committed behind an outbox that does not end. */
class LinkConfirmerTest {
    private static final LayoutId LAYOUT = new LayoutId(1);
    private static final Outbox.Taken MORE =
            new Outbox.Taken(Epoch.NONE, false, false, List.of(), 0, true, new Parcel(1, List.of()));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBacklogIsToldFromAnOutage(boolean mirrorIsUp) throws InterruptedException {
        Outbox own = fake(Outbox.class, Map.of("take", _ -> MORE, "clear", _ -> true));
        Outbox mirror = fake(Outbox.class, mirrorIsUp ? Map.of("land", _ -> Optional.empty()) : Map.of());
        Courier courier =
                new Courier(own, mirror, "leave-0", false, Thread.ofPlatform().daemon()::start);
        End end = new End("main-0", LAYOUT, fake(Side.class, Map.of("outbox", _ -> own)), null, null, courier);
        SettleRequest request =
                new SettleRequest("people", LAYOUT, 0, new SqlTicket.Part(0, List.of(new Epoch(1))), 77, false);

        DataReply reply = new LinkConfirmer(new Ends(0, end, null, null, null), end, null, false).settle(request);
        courier.retire();

        assertThat(((DataReply.Failed) reply).problem().code())
                .isEqualTo(mirrorIsUp ? SettleRequest.BACKLOG : Blocker.MIRROR_UNAVAILABLE);
    }
}
