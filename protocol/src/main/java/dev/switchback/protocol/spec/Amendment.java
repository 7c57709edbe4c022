package dev.switchback.protocol.spec;

/**
 * All that {@code amend} has carried into a migration's layouts. Each takes in the ones before it, so a store needs only the last.
 *
 * @param number 1 for a migration's first
 * @param structures in the store driver's own format
 */
public record Amendment(int number, String structures) {}
