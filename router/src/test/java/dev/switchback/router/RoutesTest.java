package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Past;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The second of a move's two links has shown its cutover to this router before the controllers have. */
class RoutesTest {
    private static final Epoch STARTED = new Epoch(3);
    private static final Route BEFORE = new Route(STARTED, new LayoutId(1));
    private static final Route CUT_OVER = new Route(new Epoch(5), new LayoutId(3));
    private static final Route ROLLED_BACK = new Route(new Epoch(6), new LayoutId(1));

    private final Routes routes = new Routes();

    @BeforeEach
    void learn() {
        routes.offer(table(1, STARTED, BEFORE, BEFORE));
        routes.learn("people", STARTED, 1, List.of(CUT_OVER));
    }

    @Test
    void theOtherLinksReportDoesNotSendItBack() {
        routes.offer(table(2, STARTED, CUT_OVER, BEFORE));

        assertThat(held()).containsExactly(CUT_OVER, CUT_OVER);
        assertThat(routes.aheadOfControllers()).isTrue();
    }

    @Test
    void aLaterRouteFromTheControllersWins() {
        routes.offer(table(2, STARTED, ROLLED_BACK, ROLLED_BACK));

        assertThat(held()).containsExactly(ROLLED_BACK, ROLLED_BACK);
        assertThat(routes.aheadOfControllers()).isFalse();
    }

    @Test
    void anotherMoveDoesNotInheritIt() {
        routes.offer(table(2, new Epoch(4), BEFORE, BEFORE));

        assertThat(held()).containsExactly(BEFORE, BEFORE);
    }

    @Test
    void norDoesATableThatReplacesAll() {
        routes.replace(table(1, STARTED, BEFORE, BEFORE));

        assertThat(held()).containsExactly(BEFORE, BEFORE);
    }

    @Test
    void theTableOfItsLastRunVouchesForNoToken() {
        List<Token> tokens = List.of(new Token("app", List.of(), List.of(), List.of()));
        Past changes = new Past(Map.of("app", Instant.EPOCH), null);
        LongFunction<RoutingTable> table = revision ->
                new RoutingTable(revision, Map.of(), Map.of(), Map.of(), tokens, Map.of(), changes, List.of());

        routes.offerRecalled(table.apply(2));
        assertThat(routes.heldTokens().recalled()).containsExactly("app");

        routes.offer(table.apply(3));
        assertThat(routes.heldTokens().recalled()).isEmpty();
    }

    private Stream<Route> held() {
        return routes.of("people").shards().stream().map(link -> link.routes().getFirst());
    }

    private static RoutingTable table(long revision, Epoch shapedAt, Route... ofLinks) {
        DatasetRoutes people = new DatasetRoutes(
                new Epoch(6),
                slicing(2, slicing(1, null)),
                List.of(
                        new LayoutName(BEFORE.authority(), "original", "main"),
                        new LayoutName(CUT_OVER.authority(), "moved", "next")),
                Stream.of(ofLinks)
                        .map(route -> new ShardRoutes(List.of(), List.of(route)))
                        .toList(),
                shapedAt);
        return new RoutingTable(revision, Map.of("people", people), Map.of(), Map.of());
    }

    private static Slicing slicing(int shards, Slicing target) {
        return new Slicing(
                List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), shards, target);
    }
}
