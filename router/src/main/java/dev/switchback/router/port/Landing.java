package dev.switchback.router.port;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One sealed transaction's way to the old store, through an agent. */
final class Landing implements Entry.Sealed {
    private static final String RETRY = "40001";
    private static final Duration ROOM_WAIT = Duration.ofSeconds(30);
    private static final Executor A_LITTLE_LATER = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

    /** An agent has room for only a few of these, even with no other load. */
    private static final int LARGE_CHARS = 1 << 20;

    // The columns of the seal's row.
    private static final int LINK = 0;
    private static final int RUN = 1;
    private static final int TRANSACTION = 2;
    private static final int STAMPS = 3;
    private static final int PREPARE_AS = 4;
    private static final int PARCEL = 5;

    private final PortFleet cluster;
    private final String dataset;
    private final int link;
    private final Sealed transaction;
    private final @Nullable String prepareAs;
    private volatile @Nullable String doubt;

    private Landing(PortFleet cluster, String dataset, List<byte @Nullable []> row, byte[] parcel) {
        this.cluster = cluster;
        this.dataset = dataset;
        this.link = Integer.parseInt(text(row, LINK));
        Seal seal = new Seal(
                epoch(text(row, RUN)),
                Long.parseLong(text(row, TRANSACTION)),
                Stream.of(text(row, STAMPS).split(",")).map(Landing::epoch).toList());
        this.transaction = new Sealed(seal, List.of(Base64.getEncoder().encodeToString(parcel)));
        this.prepareAs = row.get(PREPARE_AS) == null ? null : text(row, PREPARE_AS);
    }

    /** Null if the seal found nothing to land. */
    static @Nullable Landing of(PortFleet cluster, String dataset, List<byte @Nullable []> row) {
        byte[] parcel = row.get(PARCEL);
        return parcel == null ? null : new Landing(cluster, dataset, row, parcel);
    }

    @Override
    public @Nullable String prepareAs() {
        return prepareAs;
    }

    /** A "not landed" is passed on as silence, since a holder may trust it only as the answer to {@link #decide}. */
    @Override
    public CompletableFuture<Optional<SqlRefusal>> land() {
        return landOnceThereIsRoom(new Backoff(ROOM_WAIT))
                .exceptionallyCompose(failure -> failure.getCause() instanceof ProblemException unsent
                                && unsent.problem().status() == 503
                        ? CompletableFuture.completedFuture(new Verdict.No(
                                Verdict.Cause.UNAVAILABLE,
                                RETRY,
                                unsent.problem().detail()))
                        : CompletableFuture.failedFuture(failure))
                .thenApply(this::refusalIn);
    }

    @Override
    public CompletableFuture<Optional<SqlRefusal>> decide() {
        return ask(new PortRequest.Decide(transaction.seal()))
                .thenApply(verdict -> verdict instanceof Verdict.NotLanded
                        ? Optional.of(new SqlRefusal(
                                RETRY, "the transaction did not reach the old store, and was not committed"))
                        : refusalIn(verdict));
    }

    @Override
    public @Nullable String doubt() {
        return doubt;
    }

    @Override
    public List<String> leavingSql() {
        return new StoreCalls(dataset).keepLocks();
    }

    @Override
    public String unsealSql() {
        return new StoreCalls(dataset).unseal();
    }

    /** An agent that sheds a call has done nothing with it. */
    private CompletableFuture<Verdict> landOnceThereIsRoom(Backoff patience) {
        return ask(new PortRequest.Land(transaction))
                .exceptionallyCompose(failure -> failure.getCause() instanceof ProblemException shed
                                && shed.problem().code().equals("overloaded")
                                && transaction.chars() > LARGE_CHARS
                                && !patience.isOver()
                        ? CompletableFuture.completedFuture(patience)
                                .thenComposeAsync(this::landOnceThereIsRoom, A_LITTLE_LATER)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Verdict> ask(PortRequest.Question question) {
        return cluster.ask(new PortRequest(dataset, link, transaction.seal().stamps(), question))
                .thenApply(reply -> ((DataReply.Decided) reply).verdict());
    }

    private Optional<SqlRefusal> refusalIn(Verdict verdict) {
        return switch (verdict) {
            case Verdict.Yes(var unconfirmed) -> {
                doubt = unconfirmed;
                yield Optional.empty();
            }
            case Verdict.No no -> Optional.of(new SqlRefusal(no.sqlState(), no.message()));
            case Verdict.NotLanded _ ->
                throw new ProblemException(504, "outcome_unknown", "the old store did not answer");
            case Verdict.Unknown(var why) -> throw new ProblemException(504, "outcome_unknown", why);
        };
    }

    private static Epoch epoch(String text) {
        return new Epoch(Long.parseLong(text));
    }

    private static String text(List<byte @Nullable []> row, int column) {
        return new String(Objects.requireNonNull(row.get(column)), StandardCharsets.US_ASCII);
    }
}
