package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.MirrorFacts;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one end of a link holds. The progress and the verdict are the new store's.
 *
 * @param number orders the looks of one boot
 * @param standing absent until the move is installed
 * @param fingerprint changes with the tables' columns, and when one of our triggers is disabled
 * @param writers who has just written by direct SQL
 * @param outdated {@link Side#refit} or {@link Side#addRules} has work to do
 * @param scripts until cutover, those that a schema tool's history lists as run, by the history's name
 * @param environment described only while a cutover or a rollback can come
 */
public record SideLook(
        long number,
        String boot,
        @Nullable Standing standing,
        String fingerprint,
        MirrorFacts facts,
        List<String> writers,
        long totalRecords,
        long copiedRecords,
        long verifiedRecords,
        Duration replicaLag,
        boolean outdated,
        Map<String, Set<String>> scripts,
        Environment environment) {
    public SideLook(
            long number,
            String boot,
            @Nullable Standing standing,
            String fingerprint,
            MirrorFacts facts,
            List<String> writers,
            long totalRecords,
            long copiedRecords,
            long verifiedRecords,
            Duration replicaLag,
            boolean outdated) {
        this(
                number,
                boot,
                standing,
                fingerprint,
                facts,
                writers,
                totalRecords,
                copiedRecords,
                verifiedRecords,
                replicaLag,
                outdated,
                Map.of(),
                Environment.NONE);
    }

    /** Without the words for its last change, which may follow it. */
    public String fingerprintAlone() {
        return fingerprint.split(" ", 2)[0];
    }

    /** After cutover the tool would run such a script again. */
    public List<Blocker> scriptsUnknownTo(SideLook next) {
        return new TreeMap<>(scripts)
                .entrySet().stream()
                        .filter(history -> !next.scripts()
                                .getOrDefault(history.getKey(), Set.of())
                                .containsAll(history.getValue()))
                        .map(history -> Blocker.of(
                                "history_behind",
                                "the new store's " + history.getKey()
                                        + " lacks a script that has run, so after cutover Flyway or Liquibase would run it again",
                                "copy that table to each new shard again, with pg_dump --clean -t " + history.getKey()))
                        .toList();
    }
}
