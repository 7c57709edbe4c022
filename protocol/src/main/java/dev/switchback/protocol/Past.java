package dev.switchback.protocol;

import java.time.Instant;
import java.util.List;

/**
 * Comes with routes and orders, so that a node which keeps running can correct controllers that have been recovered.
 *
 * @param at a time of their log at which the routes or orders were so
 * @param changed the tokens that had been revoked by then, or the shards that had been readdressed. Controllers that were started
 *     on empty folders name none, so what they lack is taken for no change.
 */
public record Past(Instant at, List<String> changed) {}
