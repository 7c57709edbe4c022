package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Fills in publications.sql and backups.sql, which keep our tables from stopping what takes in a whole database. */
public record Neighbours(Session session, Names names) {
    private record Alteration(String statement, boolean isNew, boolean published) {}

    /** Why our own tables, and these to be made or widened, would stop a subscriber. */
    public static List<Blocker> subscribersAtRisk(Session session, List<String> made, List<String> widened) {
        return published(
                session,
                publications().render("catalog/publications#in_the_way"),
                made.toArray(String[]::new),
                widened.toArray(String[]::new));
    }

    /** The subscribers that would lose these tables, unwarned, if they were dropped. */
    public static List<Blocker> subscribersOf(Session session, List<String> tables) {
        return published(session, sendingQuery("?::text[]"), (Object) tables.toArray(String[]::new));
    }

    static String sendingQuery(String tables) {
        return publications().with("tables", tables).render("catalog/publications#sending");
    }

    private static Scope publications() {
        return new Scope().with("slots", new Scope().render("catalog/publications#slots"));
    }

    private static List<Blocker> published(Session session, String query, Object... parameters) {
        return session.query(query, row -> Blocker.of("published", row.getString(1), row.getString(2)), parameters);
    }

    /** For a transaction that has just generated the functions of these tables. */
    public void afterCreatingFunctions(List<String> oldTables) {
        Scope scope = scope(Sql.textArray(oldTables));
        runEach(scope.render("catalog/backups#admit"));
        fitNewTables(scope);
    }

    /** For a transaction that has just made tables of ours. */
    public void afterCreatingOurs() {
        fitNewTables(installed());
    }

    /** For a transaction that has just run a plan's SQL. */
    public void afterCreatingLayout(List<CatalogChange.Added> made) {
        runEach(CatalogChange.Added.asArrays(installed(), made).render("catalog/backups#grants_on_new_tables"));
        runEach(installed().render("catalog/backups#grants"));
    }

    /** A condition: there is something to {@link #follow}. */
    public String behind() {
        Scope scope = installed();
        return "EXISTS (\n%s\n) OR EXISTS (\n%s\n)"
                .formatted(alterations(scope), scope.render("catalog/backups#grants"));
    }

    /** Catches up with later publications and rights, and with tables that an earlier release made. What is busy waits for the next look. */
    public void follow() {
        Scope scope = installed();
        for (Alteration alteration : dueAlterations(scope)) {
            try {
                session.execute("SELECT set_config('lock_timeout', '%s', true); %s"
                        .formatted(alteration.published() ? "100ms" : "1ms", alteration.statement()));
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED) {
                    throw e;
                }
            }
        }
        List<String> grants = session.texts(scope.render("catalog/backups#grants"));
        if (!grants.isEmpty()) {
            // Two sessions that change one table's rights would fail each other.
            session.execute(scope.fill(
                            "DO $switchback$ BEGIN PERFORM FROM ${state}.state FOR UPDATE SKIP LOCKED; IF FOUND THEN ")
                    + Sql.script(grants) + " END IF; END $switchback$");
        }
    }

    private void fitNewTables(Scope scope) {
        runEach(scope.render("catalog/backups#trigger_rights"));
        session.execute(Sql.lines(
                dueAlterations(scope).stream().filter(Alteration::isNew).toList(), Alteration::statement));
        runEach(scope.render("catalog/backups#grants"));
    }

    private List<Alteration> dueAlterations(Scope scope) {
        return session.records(alterations(scope), Alteration.class);
    }

    private static String alterations(Scope scope) {
        return scope.render("catalog/publications#identities") + "\nUNION ALL\n"
                + scope.render("catalog/backups#row_security");
    }

    private void runEach(String query) {
        session.execute(Sql.script(session.texts(query)));
    }

    private Scope installed() {
        return scope(names.scope().fill("(SELECT tables FROM ${state}.state)"));
    }

    private Scope scope(String tables) {
        Scope scope = names.scope()
                .with("tables", tables)
                .with("stagingName", Sql.literal(Sql.identifier(names.staging())))
                .with("lockedByUs", new Scope().render("catalog/backups#locked_by_us"))
                .with("grantee", new Scope().render("catalog/backups#grantee"))
                .with("stateName", Sql.literal(names.state()))
                .with("codeName", Sql.literal(names.code()))
                .with(
                        "ourSchemas",
                        "ARRAY[%s]::oid[]"
                                .formatted(Sql.list(
                                        List.of(names.state(), names.code(), names.move(), names.feed()),
                                        schema -> "to_regnamespace(" + Sql.literal(schema) + ")")));
        scope = scope.with("ourRelations", scope.render("catalog/backups#our_relations"))
                .with("mayRead", scope.render("catalog/backups#may_read"));
        scope = scope.with("admitted", scope.render("catalog/backups#admitted"));
        return scope.with("readers", scope.render("catalog/backups#readers"));
    }
}
