package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Fills in late_indexes.sql. Building an index on the copied rows takes under a third of the time that adding them one by one does. */
record LateIndexes(DatasetShard datasetShard, Expansion expansion) {
    /** A smaller copy has nothing to gain, and would have to wait for older snapshots, as every concurrent build does. */
    private static final long FEWEST_RECORDS = 5_000;

    private record Candidate(String name, String firstColumn, String statements) {}

    /** With no successor, it is only to be dropped. */
    private record Unfinished(
            String name,
            @Nullable String successor,
            @Nullable String making,
            @Nullable String swap) {}

    /** Puts placeholders in the place of those that nothing needs during the copy. The new tables must be empty. */
    void holdBack(Session session, Blueprint blueprint) {
        Object tables = expansion.newTables().toArray(String[]::new);
        if (blueprint.old().root().table().rows() < FEWEST_RECORDS
                // They may look rows up by any index.
                || session.isTrue(render("has_triggers"), tables)) {
            return;
        }
        List<Candidate> unneeded = expansion.newTables().stream()
                .flatMap(table -> session.records(render("hold_back"), Candidate.class, table).stream()
                        .filter(index -> !isInAKey(table, index.firstColumn())))
                .toList();
        if (unneeded.isEmpty() || DeferredDrops.hasEventTriggers(session)) {
            return;
        }
        List<String> read = readForARecord(session, blueprint);
        try {
            session.execute("SAVEPOINT late_indexes; SET LOCAL lock_timeout = '25ms';"
                    + Sql.lines(
                            unneeded.stream()
                                    .filter(index -> !read.contains(index.name()))
                                    .toList(),
                            Candidate::statements)
                    + "SET LOCAL lock_timeout = '2s'; RELEASE late_indexes");
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
            // A backup may hold the tables for hours. The copy is only slower.
            session.execute("ROLLBACK TO late_indexes; RELEASE late_indexes");
        }
    }

    /** A mirrored write finds rows by the record's key, and a foreign key's action by its columns. */
    private boolean isInAKey(String table, String column) {
        return Objects.requireNonNull(expansion.recordKeys().get(table)).contains(column)
                || expansion.heldBack().stream()
                        .anyMatch(key ->
                                key.table().equals(table) && key.columns().contains(column));
    }

    /** The indexes through which the new layout's query reads one record, as our functions would plan it. */
    private List<String> readForARecord(Session session, Blueprint blueprint) {
        Mapping next = Objects.requireNonNull(blueprint.migration()).next();
        List<String> key = datasetShard.slicing().keyColumns();
        String ofOneRecord = Sql.join(
                " AND ",
                next.fields().stream()
                        .filter(field -> key.contains(field.name()))
                        .toList(),
                field -> "q.%s = (SELECT NULL::%s)".formatted(field.quoted(), field.baseType()));
        session.execute("SAVEPOINT planning; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off");
        String plan = session.plainQuery(
                        "EXPLAIN (FORMAT JSON) SELECT * FROM (\n%s\n) q WHERE %s".formatted(next.query(), ofOneRecord),
                        row -> row.getString(1))
                .getFirst();
        session.execute("ROLLBACK TO planning; RELEASE planning");
        return Json.MAPPER.readTree(plan).findValuesAsString("Index Name");
    }

    /** Builds one, so that a pause takes effect before the next. True if none is left. */
    boolean buildNext() {
        return areBuilt()
                || (Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
                            dropLeftovers(session);
                            unfinished(session).stream().findFirst().ifPresent(index -> build(session, index));
                            dropLeftovers(session);
                            return "";
                        })
                        && areBuilt());
    }

    /** The transactions that have been holding up a build for a while. */
    List<Blocker> inTheWay(Session session) {
        List<String> awaited = session.texts(withBuilders().render("shard/late_indexes#awaited"), (Object)
                expansion.newTables().toArray(String[]::new));
        return awaited.isEmpty()
                ? List.of()
                : List.of(Blocker.of(
                        "held_up",
                        "building an index waits for the transactions of " + String.join(", ", awaited),
                        "let them end"));
    }

    /** For the tables' removal. A build holds a lock on its table, and may be waiting for a transaction that lasts hours. */
    void cancel() {
        try (Session session = datasetShard.server().brief()) {
            session.texts(withBuilders().fill("SELECT pg_cancel_backend(pid) FROM (${builders}) b"), (Object)
                    expansion.newTables().toArray(String[]::new));
        }
    }

    private static SqlTemplate withBuilders() {
        return new SqlTemplate().with("builders", render("builders"));
    }

    private static void build(Session session, Unfinished index) {
        if (index.successor() != null && index.making() != null && index.swap() != null) {
            Builder.build(session, new MoveSchema.Index(index.successor(), index.making()));
            session.begin("").commit(index.swap());
        }
    }

    private void dropLeftovers(Session session) {
        unfinished(session).stream()
                .filter(index -> index.successor() == null)
                .forEach(index -> session.execute("DROP INDEX CONCURRENTLY IF EXISTS " + index.name()));
    }

    private boolean areBuilt() {
        try (Session session = datasetShard.server().background()) {
            return unfinished(session).isEmpty();
        }
    }

    private List<Unfinished> unfinished(Session session) {
        return session.records(render("unfinished"), Unfinished.class, (Object)
                expansion.newTables().toArray(String[]::new));
    }

    private static String render(String part) {
        SqlTemplate template = new SqlTemplate();
        return template.with("mark", template.render("shard/late_indexes#mark")).render("shard/late_indexes#" + part);
    }
}
