package dev.switchback.protocol.routing;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The layouts in an agent's orders, by {@code GET} on {@link #PATH}, for a router whose table lacks one that a store has shown it. */
public record KnownLayouts(Map<String, List<LayoutName>> byDataset) {
    public static final String PATH = "/v1/routers/layouts";

    public static KnownLayouts of(List<DatasetOrders> datasets) {
        return new KnownLayouts(
                datasets.stream().collect(Collectors.toMap(DatasetOrders::name, KnownLayouts::namesIn)));
    }

    private static List<LayoutName> namesIn(DatasetOrders orders) {
        return Stream.concat(
                        Stream.of(orders.layout()),
                        Stream.ofNullable(orders.migration()).map(MigrationOrders::layout))
                .map(layout -> new LayoutName(layout.id(), layout.name(), layout.store()))
                .toList();
    }
}
