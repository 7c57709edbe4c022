package dev.switchback.protocol.orders;

/** A shard or link that an agent is to look at without working on it, to show whether it can reach it. */
public record Trial(String dataset, int shard) {}
