package dev.switchback.stores.opensearch;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/**
 * Tells which of a layout's aliases their team has left alone for a while. OpenSearch cannot change an alias on condition
 * that it is as it was read, so rewriting one undoes what was done to it in between, and such changes come in bursts.
 */
final class AliasSightings {
    private static final int LOOKS_UNTIL_SETTLED = 3;

    private record Sighting(JsonNode definition, int looks) {}

    private Map<String, Sighting> last = Map.of();

    /** Counts as one look. */
    synchronized Map<String, JsonNode> settled(Map<String, JsonNode> found) {
        Map<String, Sighting> now = new HashMap<>();
        Map<String, JsonNode> settled = new TreeMap<>();
        found.forEach((alias, definition) -> {
            Sighting before = last.get(alias);
            int looks = before != null && before.definition().equals(definition) ? before.looks() + 1 : 1;
            now.put(alias, new Sighting(definition, Math.min(looks, LOOKS_UNTIL_SETTLED)));
            if (looks >= LOOKS_UNTIL_SETTLED) {
                settled.put(alias, definition);
            }
        });
        last = now;
        return settled;
    }
}
