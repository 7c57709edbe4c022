package dev.switchback.stores.postgres.model;

import org.jspecify.annotations.Nullable;

/** A definition as a move's design saw it. It has no {@code definition} if the shards differ in it, as their sequences may. */
public record PlannedFact(
        String holder,
        String kind,
        String name,
        @Nullable String definition,
        @Nullable String unmake,
        @Nullable String root) {}
