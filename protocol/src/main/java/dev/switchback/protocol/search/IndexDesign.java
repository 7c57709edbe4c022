package dev.switchback.protocol.search;

import org.jspecify.annotations.Nullable;

/**
 * What inspecting an index plan found.
 *
 * @param adopted the concrete index that {@link IndexPlan#existing} names
 * @param versionBase no document of it has a higher {@code _version}; 0 for a new index
 */
public record IndexDesign(@Nullable String adopted, long versionBase) {}
