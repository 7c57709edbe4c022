package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.stores.api.Answers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands between a store's answers and their clients, where another store must agree first. */
public interface Confirmer {
    DataReply BACKLOG =
            DataReply.failed(503, SettleRequest.BACKLOG, "the other store is still working through a backlog");

    /** Present while a write could not be acknowledged, and so should not be sent. */
    Optional<DataReply> refusalOfWrites();

    /** Whether a committed write may yet be taken back, so that the next write to its record must wait for its reply. */
    boolean mayUndo();

    /** The reply for each request, once it may be given. None of them fails. */
    List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers);

    /**
     * Judges each rejection of one write, which may tell of another write that is then undone. The function may block. It gives the
     * reply, or nothing if the write should be tried again.
     */
    default Function<DataReply, Optional<DataReply>> judgeOfRejections(Pending write) {
        return Optional::of;
    }

    CompletableFuture<DataReply> confirm(ListRequest request, Answers answers);
}
