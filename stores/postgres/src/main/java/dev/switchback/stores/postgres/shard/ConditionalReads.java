package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The router judges a read's condition by its version, so such a read gets none while the shard owes its records an epoch. */
record ConditionalReads(DatasetShard datasetShard) {

    /** It asks first, since the epoch may come just after the read. */
    Answers around(List<Operation> gets, Supplier<Answers> read) {
        if (gets.stream().noneMatch(ConditionalReads::isConditional) || doTagsStand()) {
            return read.get();
        }
        Answers answers = read.get();
        return new Answers(
                IntStream.range(0, gets.size())
                        .mapToObj(i -> isConditional(gets.get(i))
                                ? untold(answers.replies().get(i))
                                : answers.replies().get(i))
                        .toList(),
                answers.mirrored());
    }

    private boolean doTagsStand() {
        try (Session session = datasetShard.server().foreground()) {
            return LeastEpoch.doTagsStand(session, datasetShard.names());
        }
    }

    private static boolean isConditional(Operation get) {
        return get.ifMatch() != null || get.ifNoneMatch() != null;
    }

    private static DataReply untold(DataReply reply) {
        return reply instanceof DataReply.Served served
                ? new DataReply.Served(served.results().stream()
                        .map(found -> new RecordResult(found.outcome(), found.key(), Version.UNTOLD, found.record()))
                        .toList())
                : reply;
    }
}
