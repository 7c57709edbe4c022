package dev.switchback.agent;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Side;

/**
 * One end of a link, as this agent holds it.
 *
 * @param name of its shard
 * @param courier carries this end's outbox to the other
 */
record End(String name, LayoutId layout, Side side, Fences fences, Ranges ranges, Courier courier) {}
