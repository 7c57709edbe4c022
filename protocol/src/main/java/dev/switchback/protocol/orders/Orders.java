package dev.switchback.protocol.orders;

import dev.switchback.protocol.search.IndexOrders;
import java.util.List;

/**
 * The desired state of every dataset, the same for all agents.
 *
 * @param revision grows with each change, and is the same on every controller
 */
public record Orders(long revision, List<DatasetOrders> datasets, List<IndexOrders> indexes) {}
