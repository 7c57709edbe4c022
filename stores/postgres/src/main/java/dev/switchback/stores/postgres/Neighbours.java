package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.StoreException;
import java.util.List;

/** Fills in publications.sql and backups.sql, which keep our tables from stopping what takes in a whole database. */
record Neighbours(Session session, Names names) {
    private record Identity(String statement, boolean isNew, boolean published) {}

    /** Why our own tables, and these to be made or widened, would stop a subscriber. */
    static List<Blocker> subscribersAtRisk(Session session, List<String> made, List<String> widened) {
        return published(
                session,
                publications().render("publications#in_the_way"),
                made.toArray(String[]::new),
                widened.toArray(String[]::new));
    }

    /** The subscribers that would lose these tables, unwarned, if they were dropped. */
    static List<Blocker> subscribersOf(Session session, List<String> tables) {
        return published(session, sendingQuery("?::text[]"), (Object) tables.toArray(String[]::new));
    }

    static String sendingQuery(String tables) {
        return publications().with("tables", tables).render("publications#sending");
    }

    private static Scope publications() {
        return new Scope().with("slots", new Scope().render("publications#slots"));
    }

    private static List<Blocker> published(Session session, String query, Object... parameters) {
        return session.query(query, row -> Blocker.of("published", row.getString(1), row.getString(2)), parameters);
    }

    /** For a transaction that has just generated the functions of these tables. */
    void afterCreatingFunctions(List<String> oldTables) {
        Scope scope = scope(Sql.textArray(oldTables));
        runEach(scope.render("backups#admit"));
        runEach(scope.render("backups#trigger_rights"));
        fitNewTables(scope);
    }

    /** For a transaction that has just made tables of ours. */
    void afterCreatingOurs() {
        fitNewTables(installed());
    }

    /** For a transaction that has just run a plan's SQL. */
    void afterCreatingLayout() {
        runEach(installed().render("backups#grants_on_new_tables"));
    }

    /** A condition: there is something to {@link #follow}. */
    String behind() {
        Scope scope = installed();
        return "EXISTS (\n%s\n) OR EXISTS (\n%s\n)"
                .formatted(scope.render("publications#identities"), scope.render("backups#grants"));
    }

    /** Catches up with later publications and rights, and with tables that an earlier release made. What is busy waits for the next look. */
    void follow() {
        Scope scope = installed();
        for (Identity identity : identities(scope)) {
            try {
                session.execute("SELECT set_config('lock_timeout', '%s', true); %s"
                        .formatted(identity.published() ? "100ms" : "1ms", identity.statement()));
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED) {
                    throw e;
                }
            }
        }
        List<String> grants = session.texts(scope.render("backups#grants"));
        if (!grants.isEmpty()) {
            // Two sessions that change one table's rights would fail each other.
            session.execute(scope.fill(
                            "DO $switchback$ BEGIN PERFORM FROM ${state}.state FOR UPDATE SKIP LOCKED; IF FOUND THEN ")
                    + Sql.script(grants) + " END IF; END $switchback$");
        }
    }

    private void fitNewTables(Scope scope) {
        session.execute(
                Sql.lines(identities(scope).stream().filter(Identity::isNew).toList(), Identity::statement));
        runEach(scope.render("backups#grants"));
    }

    private List<Identity> identities(Scope scope) {
        return session.records(scope.render("publications#identities"), Identity.class);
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
                .with("stateName", Sql.literal(names.state()))
                .with("codeName", Sql.literal(names.code()))
                .with(
                        "ourSchemas",
                        "ARRAY[%s]::oid[]"
                                .formatted(Sql.list(
                                        List.of(names.state(), names.code(), names.move(), names.feed()),
                                        schema -> "to_regnamespace(" + Sql.literal(schema) + ")")));
        scope = scope.with("ourRelations", scope.render("backups#our_relations"))
                .with("mayRead", scope.render("backups#may_read"));
        scope = scope.with("admitted", scope.render("backups#admitted"));
        return scope.with("readers", scope.render("backups#readers"));
    }
}
