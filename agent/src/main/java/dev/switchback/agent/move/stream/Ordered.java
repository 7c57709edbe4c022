package dev.switchback.agent.move.stream;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveOrders;
import java.util.Objects;

/** The parts that a dataset's orders have only during a move. */
public final class Ordered {
    private Ordered() {}

    public static MoveOrders move(DatasetOrders orders) {
        return Objects.requireNonNull(Objects.requireNonNull(orders.migration()).move());
    }

    public static MigrationOrders.Stage stage(DatasetOrders orders) {
        return Objects.requireNonNull(orders.migration()).stage();
    }
}
