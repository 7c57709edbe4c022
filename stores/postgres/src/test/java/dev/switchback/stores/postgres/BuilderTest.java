package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.sql.Names;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class BuilderTest {
    private static final Names NAMES = Names.of(Fixtures.DATASET);
    private static final String SCHEMA = "CREATE TABLE t (n int); CREATE TABLE built (builder text)";
    private static final MoveSchema.Index INDEX =
            new MoveSchema.Index("public.\"T n\"", "CREATE UNIQUE INDEX CONCURRENTLY \"T n\" ON public.t (n)");
    private static final String INDEXES =
            "SELECT indexrelid::regclass || ' ' || indisvalid FROM pg_index WHERE indrelid = 't'::regclass";

    @Test
    void anAgentThatFallsSilentLosesTheLockAndItsWorkDoesNotCount() throws Exception {
        try (Database database = new Database(SCHEMA);
                Cable cable = new Cable(URI.create(database.url()));
                Server silent = new Server(cable.url());
                Server other = new Server(database.url())) {
            assertThat(Builder.alone(silent, NAMES, _ -> {
                        cable.pulled = true;
                        long deadline =
                                System.nanoTime() + Duration.ofSeconds(30).toNanos();
                        while (!Builder.alone(other, NAMES, _ -> signedBy("other"))
                                && deadline - System.nanoTime() > 0) {
                            LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
                        }
                        cable.pulled = false;
                        return signedBy("silent");
                    }))
                    .isFalse();

            assertThat(database.texts("TABLE built")).containsExactly("other");
        }
    }

    /** The holder has a snapshot all the while, which the build waits for. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void workThatOutlastsTheIdleLimitKeepsTheLock() throws SQLException {
        try (Database database = new Database(SCHEMA);
                Server server = new Server(database.url())) {
            Builder.alone(server, NAMES, session -> {
                session.execute("SELECT pg_sleep(4)");
                Builder.build(session, INDEX);
                assertThat(Builder.alone(server, NAMES, _ -> signedBy("other"))).isFalse();
                return signedBy("slow");
            });

            assertThat(database.texts("TABLE built")).containsExactly("slow");
        }
    }

    @Test
    void anIndexThatWasLeftInvalidIsReplaced() throws SQLException {
        try (Database database = new Database(SCHEMA + "; INSERT INTO t VALUES (1), (1)");
                Server server = new Server(database.url());
                Session session = server.background()) {
            assertThatThrownBy(() -> Builder.build(session, INDEX)).isInstanceOf(StoreException.class);
            assertThat(database.texts(INDEXES)).containsExactly("\"T n\" false");
            database.alter("DELETE FROM t");

            Builder.build(session, INDEX);

            assertThat(database.texts(INDEXES)).containsExactly("\"T n\" true");
        }
    }

    private static String signedBy(String builder) {
        return "INSERT INTO public.built VALUES ('" + builder + "');";
    }
}
