package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A move's plan and an index's sample their records through the installed functions, which are a moment behind an ALTER TABLE. */
public final class FreshColumns {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final Duration PAUSE = Duration.ofMillis(100);

    private FreshColumns() {}

    /** Returns once the agents have followed every change of a column. */
    public static void await(Inspector inspector, StoreSpec store, Names names) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        inspector.onEveryShard(store, (session, _) -> {
            for (List<String> altered = unfollowed(session, names);
                    !altered.isEmpty();
                    altered = unfollowed(session, names)) {
                if (System.nanoTime() - deadline > 0) {
                    throw ProblemException.refused(
                            "held_up",
                            "the agent has yet to follow the change of " + String.join(", ", altered),
                            "try again; if this lasts, status says what the agent waits for");
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
            return true;
        });
    }

    private static List<String> unfollowed(Session session, Names names) {
        if (!Facts.areKept(session, names)) {
            return List.of();
        }
        // The agent's step begins with this row's lock, so the functions are not replaced under the question.
        session.begin("")
                .execute(names.template().fill("SET LOCAL lock_timeout = '10s'; SELECT FROM ${state}.state FOR SHARE"));
        List<String> altered = session.texts(names.template().render("shard/changes#unfollowed_columns"));
        session.commit("");
        return altered;
    }
}
