package dev.switchback.core.state;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexPlan;

/** A migration of an index that was contracted or, if not, rolled back and removed. */
public record EndedIndexMigration(IndexPlan plan, boolean contracted, Epoch epoch, Throttle throttle) {}
