package dev.switchback.stores.postgres.move.copy;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.util.List;
import java.util.Map;

/** Calls the functions of move_ranges.sql. */
public record PostgresRanges(DatasetShard datasetShard, int link) implements Ranges {

    @Override
    public void divide(Epoch readmit, Survey survey) {
        calls().run("divide(?, ?, ?, ?::json)", link, readmit.value(), survey.records(), survey.bounds());
    }

    @Override
    public List<Range> unfinished(Pass pass) {
        try (Session session = calls().session()) {
            return session.records(
                    PassCode.ofLink(datasetShard.names().template(), link).unfinished(pass), Range.class);
        }
    }

    @Override
    public boolean isCopied() {
        try (Session session = calls().session()) {
            return session.isTrue(datasetShard.names().template().render("move/move_refill#is_copied"), link);
        }
    }

    @Override
    public void beginRound(long round, String oldFingerprint) {
        calls().run("begin_round(?, ?, ?)", link, round, oldFingerprint);
    }

    @Override
    public boolean noteVerified(Range range, Contents.Digest chunk, Map<List<String>, String> differences) {
        return calls().ask(
                        "note_verified(?, ?, ?, ?, ?::text[], ?::text[], ?, ?::text[], ?::text[])",
                        link,
                        range.id(),
                        range.round(),
                        range.readmit().value(),
                        range.from(),
                        chunk.ends(),
                        chunk.size(),
                        Parcels.parts(differences.keySet()),
                        List.copyOf(differences.values()));
    }

    @Override
    public void finishRound() {
        calls().run("finish_round(?)", link);
        new PostgresLoads(datasetShard, link).forgetOnceCarried();
    }

    @Override
    public void voidVerdict() {
        calls().call(datasetShard.names().template().render("move/move_ranges#void_verdict"), _ -> true, link);
    }

    private LinkCalls calls() {
        return new LinkCalls(datasetShard, link);
    }
}
