package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in publications.sql and backups.sql, which keep our tables from stopping what takes in a whole database. */
public record DumpAndPublicationRights(Session session, Names names) {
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

    private static SqlTemplate publications() {
        return new SqlTemplate().with("slots", new SqlTemplate().render("catalog/publications#slots"));
    }

    private static List<Blocker> published(Session session, String query, Object... parameters) {
        return session.query(query, row -> Blocker.of("published", row.getString(1), row.getString(2)), parameters);
    }

    /** For a transaction that has just generated the functions of these tables. */
    public void afterCreatingFunctions(List<String> oldTables) {
        SqlTemplate template = template(Sql.textArray(oldTables));
        runEach(template.render("catalog/backups#admit"));
        fitNewTables(template);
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
        SqlTemplate template = installed();
        return "EXISTS (\n%s\n) OR EXISTS (\n%s\n) OR EXISTS (\n%s\n)"
                .formatted(
                        alterations(template),
                        template.render("catalog/backups#grants"),
                        new RestoredObjects(session, template).due());
    }

    /** Catches up with later publications and rights, and with tables that an earlier release made. What is busy waits for the next look. */
    public void follow() {
        SqlTemplate template = installed();
        new RestoredObjects(session, template).takeBack();
        for (Alteration alteration : dueAlterations(template)) {
            try {
                session.execute("SELECT set_config('lock_timeout', '%s', true); %s"
                        .formatted(alteration.published() ? "100ms" : "1ms", alteration.statement()));
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.CONTENDED) {
                    throw e;
                }
            }
        }
        List<String> grants = session.texts(template.render("catalog/backups#grants"));
        if (!grants.isEmpty()) {
            // Two sessions that change one table's rights would fail each other.
            session.execute(template.fill(
                            "DO $switchback$ BEGIN PERFORM FROM ${state}.state FOR UPDATE SKIP LOCKED; IF FOUND THEN ")
                    + Sql.script(grants) + " END IF; END $switchback$");
        }
    }

    private void fitNewTables(SqlTemplate template) {
        runEach(template.with("which", "age(p.xmin) <= 0").render("catalog/backups#trigger_rights"));
        session.execute(Sql.lines(
                dueAlterations(template).stream().filter(Alteration::isNew).toList(), Alteration::statement));
        runEach(template.render("catalog/backups#grants"));
    }

    private List<Alteration> dueAlterations(SqlTemplate template) {
        return session.records(alterations(template), Alteration.class);
    }

    private static String alterations(SqlTemplate template) {
        return template.render("catalog/publications#identities") + "\nUNION ALL\n"
                + template.render("catalog/backups#row_security");
    }

    private void runEach(String query) {
        session.execute(Sql.script(session.texts(query)));
    }

    private SqlTemplate installed() {
        return template(names.template().fill("(SELECT tables FROM ${state}.state)"));
    }

    private SqlTemplate template(String tables) {
        SqlTemplate template = names.template()
                .with("tables", tables)
                .with("stagingName", Sql.literal(Sql.identifier(names.staging())))
                .with("lockedByUs", new SqlTemplate().render("catalog/backups#locked_by_us"))
                .with("grantee", new SqlTemplate().render("catalog/backups#grantee"))
                .with("stateName", Sql.literal(names.state()))
                .with("codeName", Sql.literal(names.code()))
                .with(
                        "ourSchemas",
                        "ARRAY[%s]::oid[]"
                                .formatted(Sql.list(
                                        List.of(names.state(), names.code(), names.move(), names.feed()),
                                        schema -> "to_regnamespace(" + Sql.literal(schema) + ")")));
        template = template.with("ourRelations", template.render("catalog/backups#our_relations"))
                .with("mayRead", template.render("catalog/backups#may_read"));
        template = template.with("admitted", template.render("catalog/backups#admitted"));
        return template.with("readers", template.render("catalog/backups#readers"));
    }
}
