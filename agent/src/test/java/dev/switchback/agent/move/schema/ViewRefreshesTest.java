package dev.switchback.agent.move.schema;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.move.stream.Courier;
import dev.switchback.agent.move.stream.Distance;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.Express;
import dev.switchback.agent.move.stream.FakeMisfits;
import dev.switchback.agent.move.stream.Resolver;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.MaterializedViews.Age;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Side;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ViewRefreshesTest {
    private final List<String> asked = new ArrayList<>();

    @Test
    void noViewIsRefreshedBeforeOneThatItMayRead() {
        Outbox.Taken nothing = new Outbox.Taken(Epoch.NONE, false, false, List.of(), false, new Parcel(1, List.of()));
        Outbox outbox = fake(Outbox.class, Map.of("take", _ -> nothing, "clear", _ -> true, "land", _ -> true));
        Express express = new Express(new Distance(1), Duration.ZERO, Runnable::run);
        Courier courier = new Courier(
                outbox, outbox, "next", Thread.ofPlatform().daemon()::start, express, () -> {}, new FakeMisfits());
        Seals seals = fake(
                Seals.class, Map.of("look", _ -> new Seals.InFlight(Epoch.NONE, List.of(Epoch.NONE), List.of(), 0)));
        StorePair ends = new StorePair(
                0,
                end("old", 1),
                end("next", 0),
                courier,
                null,
                new Resolver(0, "old", null, seals, null),
                null,
                null,
                null);
        ViewRefreshes refreshes = new ViewRefreshes(ends);

        try {
            refreshes.repeatIn(ends.both());
            refreshes.repeatIn(ends.both());
        } finally {
            courier.retire();
        }

        assertThat(asked).containsExactly("total", "total", "doubled");
    }

    /** Its records are right from the second call on. */
    private End end(String name, long refreshes) {
        List<Age> ages = List.of(new Age("total", true, refreshes, 0), new Age("doubled", true, refreshes, 0));
        MaterializedViews views = fake(MaterializedViews.class, Map.of("ages", _ -> ages, "catchUpWith", values -> {
            asked.add(((Age) values[0]).name());
            return asked.size() > 1;
        }));
        Side side = fake(Side.class, Map.of("materializedViews", _ -> Optional.of(views)));
        return new End(name, new LayoutId(1), side, null, null, null, null);
    }
}
