package dev.switchback.agent;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.stores.api.Answers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Stands between a store's answers and their clients, where another store must agree first. */
interface Confirmer {

    /** For a shard that no move concerns. A store that says otherwise is ahead of this agent's orders. */
    Confirmer NONE = new Confirmer() {
        @Override
        public Optional<DataReply> refusalOfWrites() {
            return Optional.empty();
        }

        @Override
        public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
            return IntStream.range(0, group.size())
                    .mapToObj(i -> unconfirmed(answers, i, group.get(i).isWrite()))
                    .toList();
        }

        @Override
        public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
            return unconfirmed(answers, 0, false);
        }

        private static CompletableFuture<DataReply> unconfirmed(Answers answers, int i, boolean write) {
            DataReply reply = answers.replies().get(i);
            return CompletableFuture.completedFuture(
                    answers.mirrored() == null || reply instanceof DataReply.Stale
                            ? reply
                            : DataReply.failed(
                                    write ? 504 : 503,
                                    write ? "outcome_unknown" : "no_orders",
                                    "the shard takes part in a move"));
        }
    };

    /** Present while a write could not be acknowledged, and so should not be sent. */
    Optional<DataReply> refusalOfWrites();

    /** The reply for each request, once it may be given. None of them fails. */
    List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers);

    CompletableFuture<DataReply> confirm(ListRequest request, Answers answers);
}
