package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.plan.LaterRelease;
import dev.switchback.stores.postgres.sql.Refusals;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Definitions go to a release of PostgreSQL in which "clerk" is a keyword. */
class LaterReleaseTest {
    private static final LaterRelease RELEASE = new LaterRelease(99, Set.of("clerk", "select", "integer"));

    @Test
    void aNameThatHasBecomeAKeywordIsQuoted() throws SQLException {
        try (Database old = new Database("CREATE TABLE entry (id integer, clerk text CHECK (clerk <> 'clerk'))")) {
            SchemaExport cargo = adapted(old);

            assertThat(cargo.objects().getFirst().sql()).contains("id integer", "\"clerk\" text");
            assertThat(cargo.beforeCopy().getFirst().sql()).contains("\"clerk\" <> 'clerk'");
        }
    }

    @Test
    void anIndexsFunctionMustNotNeedTheSessionsSearchPath() throws SQLException {
        try (Database old = new Database("""
                CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
                CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT plain($1)';
                CREATE TABLE entry (name text); CREATE INDEX ON entry (folded(name))""")) {
            assumeFalse(old.hasRelease(17));
            assertThatThrownBy(() -> adapted(old))
                    .hasMessageContaining("public.folded")
                    .hasMessageNotContaining("public.plain");

            old.alter("ALTER FUNCTION folded SET search_path FROM CURRENT");

            assertThat(adapted(old).beforeCopy()).hasSize(1);
        }
    }

    private static SchemaExport adapted(Database old) {
        try (Server server = new Server(old.url());
                Session session = server.brief()) {
            Definitions definitions = new Definitions(session.begin(""), List.of("public.entry"), List.of());
            Refusals refusals = new Refusals();
            SchemaExport cargo = RELEASE.adapt(
                    new SchemaExport(
                            List.of(definitions.ofTable("public.entry")),
                            List.of(),
                            definitions.attachments("public.entry"),
                            List.of(),
                            List.of()),
                    session,
                    definitions,
                    refusals);
            refusals.throwIfAny();
            return cargo;
        }
    }
}
