package dev.switchback.protocol.orders;

import dev.switchback.protocol.Epoch;

/**
 * Asks, through the log, whether the adoption that began at this epoch is still under way. A release leaves nothing in a
 * store to fence old orders with, so this is the one step for which an agent must ask. The reply is a boolean.
 */
public record AdoptionCheck(String dataset, Epoch adoptedAt) {
    public static final String PATH = "/v1/agents/adoption";
}
