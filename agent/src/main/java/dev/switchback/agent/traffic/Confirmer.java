package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stands between a store's answers and their clients, where another store must agree first. */
public interface Confirmer {
    DataReply BACKLOG =
            DataReply.failed(503, SettleRequest.BACKLOG, "the other store is still working through a backlog");

    /** Present while a write could not be acknowledged, and so should not be sent. */
    Optional<DataReply> refusalOfWrites();

    /** The reply for each request, once it may be given. None of them fails. */
    List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers);

    /** The same for a write whose call has failed. */
    default CompletableFuture<DataReply> confirmFailure(Pending write, StoreException cause, DataReply reply) {
        return CompletableFuture.completedFuture(reply);
    }

    CompletableFuture<DataReply> confirm(ListRequest request, Answers answers);
}
