package dev.switchback.stores.postgres.model;

import java.util.List;
import java.util.Map;

/**
 * Which of a migration's two tables has each name that they share, where that changes at cutover.
 *
 * @param swapped the new tables have the names, and the old ones wait
 * @param own the labels of what the new tables brought with them, which a rollback therefore leaves on them
 * @param originals by label, the statements that made what went over to the new tables. The server prints those anew for the
 *     new types, without the casts that the old ones need.
 * @param digests by label, of each as the server then printed it, so that a later change shows
 */
public record Handover(boolean swapped, List<String> own, Map<String, String> originals, Map<String, String> digests) {
    public static final Handover NOT_YET = new Handover(false, List.of(), Map.of(), Map.of());
}
