package dev.switchback.router.port;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.router.sql.Deploys;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A deploy's way to the old store, through an agent. That may take minutes, so the agent is asked until it has an answer. */
record RoutedDeploys(PortFleet cluster, String dataset, GateEntry.LinkState link, long gaps) implements Deploys {

    @Override
    public String beforeSql() {
        return new StoreCalls(dataset).beforeDefinition(gaps);
    }

    @Override
    public String afterSql() {
        return new StoreCalls(dataset).afterDefinition();
    }

    @Override
    public String sealSql() {
        return new StoreCalls(dataset).sealDeploy();
    }

    @Override
    public String planIndexSql() {
        return new StoreCalls(dataset).planIndex();
    }

    @Override
    public String inABlockSql() {
        return new StoreCalls(dataset).inABlock();
    }

    @Override
    public CompletableFuture<Optional<SqlRefusal>> buildIndex(List<byte @Nullable []> row) {
        PortRequest.BuildIndex build = new PortRequest.BuildIndex(text(row, 0), text(row, 1));
        return askUntilDecided(build, build);
    }

    @Override
    public Entry.Sealed sealed(List<byte @Nullable []> row) {
        PortRequest.Deploy landing = new PortRequest.Deploy(text(row, 0), text(row, 1));
        PortRequest.Deploy decision = new PortRequest.Deploy(landing.id(), null);
        return new Entry.Sealed() {
            @Override
            public @Nullable String prepareAs() {
                return null;
            }

            @Override
            public CompletableFuture<Optional<SqlRefusal>> land() {
                return askUntilDecided(landing, decision);
            }

            @Override
            public CompletableFuture<Optional<SqlRefusal>> decide() {
                return askUntilDecided(decision, decision);
            }

            @Override
            public @Nullable String doubt() {
                return null;
            }

            // It has no slot.
            @Override
            public String unsealSql() {
                return "SELECT";
            }
        };
    }

    private CompletableFuture<Optional<SqlRefusal>> askUntilDecided(
            PortRequest.Question first, PortRequest.Question again) {
        return cluster.ask(new PortRequest(dataset, link.link(), link.epochs(), first))
                .thenCompose(reply -> reply instanceof DataReply.Decided(var verdict)
                        ? CompletableFuture.completedFuture(refusalIn(verdict))
                        : askUntilDecided(again, again));
    }

    private static Optional<SqlRefusal> refusalIn(Verdict verdict) {
        return switch (verdict) {
            case Verdict.Yes _ -> Optional.empty();
            case Verdict.No no -> Optional.of(new SqlRefusal(no.sqlState(), no.message()));
            case Verdict.NotLanded _ ->
                Optional.of(new SqlRefusal(
                        "40001", "the schema change did not reach the old store, and was not committed"));
            case Verdict.Unknown(var why) -> throw new ProblemException(504, "outcome_unknown", why);
        };
    }

    private static String text(List<byte @Nullable []> row, int column) {
        return new String(Objects.requireNonNull(row.get(column)), StandardCharsets.UTF_8);
    }
}
