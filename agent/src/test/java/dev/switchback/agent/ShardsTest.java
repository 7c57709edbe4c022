package dev.switchback.agent;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.worker.Signal;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.orders.Trial;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.api.Tombstones;
import dev.switchback.stores.api.Versions;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class ShardsTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLinkThatIsNotYetInstalledIsReachedIfBothOfItsStoresAnswer(boolean newAnswers) {
        StoreDriver driver = driver(Map.of(
                "openSide",
                values -> side((boolean) values[2] || newAnswers),
                "openNewSide",
                _ -> side(newAnswers),
                "mayConnectTo",
                _ -> true));
        try (Shards shards = new Shards("deputy", driver, null, new SimpleMeterRegistry(), new Signal(), _ -> true)) {
            shards.obey(new Orders(1, List.of(moving()), List.of()));

            assertThat(shards.reaches(new Trial("people", 0))).isEqualTo(newAnswers);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"main", "other", "unused"})
    void anAgentIsNotReadyWhileItsSettingsKeepItFromAStoreInUse(String barred) {
        StoreDriver driver = driver(
                Map.of("mayConnectTo", values -> !((StoreSpec) values[0]).name().equals(barred)));
        try (Shards shards = new Shards("deputy", driver, null, new SimpleMeterRegistry(), new Signal(), _ -> true)) {
            shards.obey(new Orders(1, List.of(moving()), List.of()));

            assertThat(shards.isReady()).isEqualTo(barred.equals("unused"));
        }
    }

    @Test
    void theEarlierLinkServesWhileThatOfNewOrdersIsOpened() {
        DatasetOrders later = moving(new Epoch(3));
        AtomicReference<Runnable> whileOpening = new AtomicReference<>(() -> {});
        StoreDriver driver = driver(Map.of(
                "openSide",
                _ -> side(true),
                "openNewSide",
                values -> {
                    whileOpening.get().run();
                    return side(!values[0].equals(later));
                },
                "mayConnectTo",
                _ -> true));
        try (Shards shards = new Shards("deputy", driver, null, new SimpleMeterRegistry(), new Signal(), _ -> true)) {
            List<Boolean> reached = new ArrayList<>();
            Runnable ask = () -> reached.add(shards.reaches(new Trial("people", 0)));
            shards.obey(new Orders(1, List.of(moving()), List.of()));
            ask.run();

            whileOpening.set(ask);
            shards.obey(new Orders(2, List.of(later), List.of()));
            ask.run();

            assertThat(reached).containsExactly(true, true, false);
        }
    }

    private static Side side(boolean answers) {
        SideLook nothing = new SideLook(1, "boot", null, "", null, List.of(), 0, 0, 0, Duration.ZERO, false);
        Map<String, Function<Object[], Object>> ofShard =
                new HashMap<>(Map.of("authority", _ -> fake(Authority.class, Map.of())));
        Map<String, Function<Object[], Object>> calls = new HashMap<>(Map.of(
                "contents",
                _ -> fake(Contents.class, Map.of()),
                "versions",
                _ -> fake(Versions.class, Map.of()),
                "fences",
                _ -> fake(Fences.class, Map.of()),
                "ranges",
                _ -> fake(Ranges.class, Map.of()),
                "outbox",
                _ -> fake(Outbox.class, Map.of()),
                "tombstones",
                _ -> fake(Tombstones.class, Map.of()),
                "decisions",
                _ -> fake(Decisions.class, Map.of()),
                "seals",
                _ -> fake(Seals.class, Map.of()),
                "journal",
                _ -> fake(Journal.class, Map.of()),
                "shard",
                _ -> fake(Shard.class, ofShard)));
        calls.put("copies", _ -> fake(Copies.class, Map.of("plainRows", _ -> fake(PlainRows.class, Map.of()))));
        if (answers) {
            ofShard.put("ping", _ -> true);
            calls.put("look", _ -> Optional.of(nothing));
        }
        return fake(Side.class, calls);
    }

    public static DatasetOrders moving() {
        return moving(new Epoch(2));
    }

    private static StoreDriver driver(Map<String, Function<Object[], Object>> answers) {
        Map<String, Function<Object[], Object>> all = new HashMap<>(answers);
        all.put("slowStepsWhile", _ -> true);
        return fake(StoreDriver.class, all);
    }

    private static DatasetOrders moving(Epoch epoch) {
        Layout old = layout(1, "main");
        MoveOrders move = new MoveOrders(
                new StoreSpec("other", List.of("postgresql://b/db")), new MoveDesign(oneShard(null), ""), false);
        return new DatasetOrders(
                "people",
                DatasetOrders.Stage.ACTIVE,
                new StoreSpec("main", List.of("postgresql://a/db")),
                oneShard(oneShard(null)),
                old,
                new MigrationOrders(
                        Json.read("{}", Plan.class),
                        layout(2, "other"),
                        MigrationOrders.Stage.MIRRORING,
                        false,
                        Throttle.DEFAULT,
                        1,
                        null,
                        false,
                        false,
                        move,
                        null),
                List.of(new ShardOrders("own", epoch, List.of(new Route(epoch, old.id())), null, false)),
                epoch,
                null);
    }

    private static Slicing oneShard(Slicing target) {
        return new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 1, target);
    }

    private static Layout layout(long id, String store) {
        return new Layout(new LayoutId(id), store, store, List.of(), null, null, Epoch.NONE);
    }
}
