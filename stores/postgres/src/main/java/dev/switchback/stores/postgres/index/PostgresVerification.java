package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Verification;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Calls the functions of feed_rounds.sql. */
record PostgresVerification(FeedCalls calls, DatasetShard datasetShard, LayoutId layout) implements Verification {

    private record Disarmed(String table, String arm) {}

    @Override
    public void armTriggers(LockAttempt attempt) {
        List<Disarmed> disarmed;
        try (Session session = datasetShard.server().background()) {
            disarmed = session.records(
                    datasetShard.names().template().render("index/feed_rounds#disarmed"), Disarmed.class);
        }
        List<String> tables = disarmed.stream().map(Disarmed::table).distinct().toList();
        if (!tables.isEmpty()) {
            datasetShard.step(
                    tables,
                    DatasetShard.LockMode.WRITERS,
                    session -> session.begin("")
                            .commit(datasetShard.lock(tables, DatasetShard.LockMode.WRITERS, attempt)
                                    + Sql.lines(disarmed, Disarmed::arm)));
        }
    }

    @Override
    public void noteLargeDocument() {
        calls.upgradeOnce();
        calls.promptly(
                datasetShard.names().template().render("index/feed_rounds#note_large_document"),
                _ -> true,
                layout.value());
    }

    @Override
    public boolean hasOnlySmallDocuments() {
        return !calls.patiently(
                        datasetShard.names().template().render("index/feed_rounds#has_only_small_documents"),
                        _ -> true,
                        layout.value())
                .isEmpty();
    }

    @Override
    public void beginRound(long round) {
        calls.patiently("SELECT ${feed}.begin_round(?, ?)", _ -> true, layout.value(), round);
    }

    @Override
    public Optional<String> basis(long round) {
        return calls
                .ifInstalled(session -> {
                    SqlTemplate template = datasetShard.names().template();
                    if (!session.isTrue(template.render("index/feed_rounds#has_begun"), layout.value(), round)) {
                        return List.<String>of();
                    }
                    calls.noteFacts(session);
                    return session.texts(template.render("index/feed_rounds#basis"), layout.value(), round);
                })
                .stream()
                .findFirst();
    }

    @Override
    public Optional<Mark> exchangeMark(long round, Mark now) {
        return calls
                .patiently(
                        "SELECT * FROM ${feed}.exchange_mark(?, ?, ?)",
                        row -> Json.read(row.getString(1), Mark.class),
                        layout.value(),
                        round,
                        Json.text(now))
                .stream()
                .findFirst();
    }

    @Override
    public List<Feed.Stamp> versions(Ranges.Range range, int size, boolean recent) {
        return calls.patiently(
                "SELECT * FROM ${feed}.versions_between(?, ?::text[], ?::text[], ?, ?)",
                PostgresFeed::stamp,
                layout.value(),
                range.from(),
                range.upto(),
                size,
                recent);
    }

    @Override
    public void noteDifferences(Map<String, String> differences) {
        calls.patiently(
                datasetShard.names().template().render("index/feed#note_differences"),
                _ -> true,
                List.copyOf(differences.keySet()),
                List.copyOf(differences.values()),
                layout.value());
    }

    @Override
    public void finishRound(long round) {
        calls.patiently("SELECT ${feed}.finish_round(?, ?)", _ -> true, layout.value(), round);
    }
}
