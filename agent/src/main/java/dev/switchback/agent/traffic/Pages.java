package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Lists the records of one shard, or of one end of a link. */
record Pages(Authority authority, Confirmer confirmer, Slicing slicing, int shard) {
    private static final int SKIPPED_AT_ONCE = 200;

    /** A server may hold several links' records, and only an empty page means that this one has no more. */
    CompletableFuture<DataReply> page(ListRequest request) {
        try {
            ListRequest rest = request;
            while (true) {
                Answers answers = slicing.target() == null ? authority.list(rest) : authority.listOfLink(rest);
                if (!(answers.replies().getFirst() instanceof DataReply.Served(List<RecordResult> found))
                        || found.isEmpty()
                        || slicing.target() == null) {
                    return confirmer.confirm(request, answers);
                }
                List<RecordResult> own = found.stream()
                        .filter(each -> each.outcome() == RecordResult.Outcome.PASSED
                                || slicing.sliceOf(Objects.requireNonNull(each.key()))
                                                .shard()
                                        == shard)
                        .limit(request.limit())
                        .toList();
                if (!own.isEmpty()) {
                    return confirmer.confirm(
                            request, new Answers(List.of(new DataReply.Served(own)), answers.mirrored()));
                }
                rest = new ListRequest(
                        request.dataset(),
                        shard,
                        request.epochs(),
                        found.getLast().key(),
                        Math.max(request.limit(), SKIPPED_AT_ONCE),
                        request.shapedAt());
            }
        } catch (StoreException e) {
            return CompletableFuture.completedFuture(FailedCalls.ofRead(e));
        }
    }
}
