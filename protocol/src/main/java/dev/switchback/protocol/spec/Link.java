package dev.switchback.protocol.spec;

/** The records that a move takes from one shard of the old store to one shard of the new. */
public record Link(int from, int to) {}
