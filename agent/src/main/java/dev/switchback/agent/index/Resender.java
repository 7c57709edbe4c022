package dev.switchback.agent.index;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.List;

/** Takes the place of {@link dev.switchback.stores.api.Feed#leap} in a move, where a version must rise in both stores. */
public interface Resender {

    boolean resendPast(DatasetOrders dataset, List<String> key, Version past);
}
