package dev.switchback.fleet;

/**
 * One process of a fleet.
 *
 * @param role {@code controller}, {@code router}, {@code agent}, {@code postgres} or {@code opensearch}
 */
public record FleetProcess(String name, String role, long pid) {}
