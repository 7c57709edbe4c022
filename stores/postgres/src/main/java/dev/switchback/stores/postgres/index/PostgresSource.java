package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.drift.HiddenDependencies;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.shard.FeedSources;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs the statements of feed_sources.sql. */
record PostgresSource(FeedCalls calls, DatasetShard datasetShard, LayoutId layout) implements Source {

    private static final Duration REPLY_LIMIT = Duration.ofSeconds(10);

    /** Both are of one snapshot. */
    private record Compared(boolean unchanged, @Nullable String digest) {}

    private record Difference(String kind, @Nullable String subject) {}

    private record Seen(
            String source,
            String was,
            boolean known,
            @Nullable String fields,
            @Nullable String mark,
            List<Difference> changes) {
        boolean has(String kind) {
            return changes.stream().anyMatch(change -> change.kind().equals(kind));
        }
    }

    @Override
    public boolean unchanged() {
        return calls.ifInstalled(session -> List.of(unchanged(session))).contains(true);
    }

    private boolean unchanged(Session session) {
        // It is put back only if all goes well, since a restore may bring functions that know no digest.
        String known = calls.unchangedAt().remove(layout);
        if (known != null && session.texts(statement("digest"), layout.value()).contains(known)) {
            calls.unchangedAt().put(layout, known);
            return true;
        }
        String digest = calls.noteFacts(session) ? statement("digest") : "SELECT NULL WHERE ?::bigint > 0";
        Compared now = session.records(
                        "SELECT (%s) AS unchanged, (%s) AS digest".formatted(statement("unchanged"), digest),
                        Compared.class,
                        layout.value(),
                        layout.value())
                .getFirst();
        if (now.unchanged() && now.digest() != null) {
            calls.unchangedAt().put(layout, now.digest());
        }
        return now.unchanged();
    }

    @Override
    public long incompleteRecords() {
        return calls.ifInstalled(session -> List.of(session.number(statement("incomplete"), layout.value()))).stream()
                .findFirst()
                .orElse(0L);
    }

    @Override
    public Optional<State> look(IndexPlan plan) {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(REPLY_LIMIT);
            return FeedFormat.exists(session, datasetShard.names())
                    ? session.records(statement("look"), Seen.class, layout.value()).stream()
                            .findFirst()
                            .map(seen -> judge(session, seen, plan))
                    : Optional.empty();
        }
    }

    /** For partitions that no look has seen, and that documents may have been read from. An empty one has given none. */
    void notePartitions(Session session, List<String> oids) {
        for (String oid : oids) {
            if (session.texts(statement("name_of_partition"), oid).stream().allMatch(name -> hasRows(session, name))) {
                session.query(statement("note_partition"), _ -> true, oid, layout.value());
            }
        }
    }

    private static boolean hasRows(Session session, String partition) {
        return session
                .query(
                        new SqlTemplate().render("index/feed_sources#unreadable_has_pages"),
                        row -> row.getBoolean(1),
                        partition)
                .stream()
                .findAny()
                .orElseGet(() -> session.isTrue("SELECT EXISTS (SELECT FROM " + partition + ")"));
    }

    private State judge(Session session, Seen seen, IndexPlan plan) {
        boolean stale = seen.fields() == null || seen.has("fields") || seen.has("column");
        List<Table.Column> read =
                stale ? QueryDescriber.fieldsRead(session, fields(session), plan.document()) : List.of();
        String fields = stale ? Sql.list(read, Table.Column::definition) : Objects.requireNonNull(seen.fields());
        boolean readsOtherFields = seen.fields() != null
                && (!FeedSources.showAlike(fields, seen.fields()) || showsNewWidth(session, read, seen.fields(), plan));
        Optional<String> all = seen.changes().stream()
                .flatMap(change -> inWords(session, change, read, readsOtherFields).stream())
                .findFirst();
        if (all.isPresent() && !seen.has("stale")) {
            session.query(statement("note_stale"), _ -> true, layout.value());
        }
        Change change = !seen.known()
                ? Change.UNKNOWN
                : all.isPresent() || seen.has("stale") ? Change.ALL : seen.has("run") ? Change.LATEST : Change.NONE;
        return new State(
                change,
                all.orElse(
                        seen.has("stale")
                                ? "a definition was changed for a while"
                                : seen.known()
                                        ? "the server has restarted, and may have lost writes"
                                        : "the records have yet to be compared with the index"),
                change == Change.NONE ? null : obstacle(session, seen),
                seen.mark() == null ? null : Json.read(seen.mark(), Mark.class),
                mark -> keep(seen, fields, mark));
    }

    /** As {@code to_hex} of a negative number does, or a shift. */
    private boolean showsNewWidth(Session session, List<Table.Column> read, String fieldsBefore, IndexPlan plan) {
        List<Table.Column> retyped = read.stream()
                .filter(field -> Keys.valueTypeOf(field) == Slicing.ValueType.INTEGER
                        && !(", " + fieldsBefore + ", ").contains(", " + field.definition() + ", "))
                .toList();
        return !retyped.isEmpty() && !QueryDescriber.takesAsNumbers(session, fields(session), retyped, plan.document());
    }

    /** Empty if it cannot have changed a document. */
    private static Optional<String> inWords(
            Session session, Difference change, List<Table.Column> read, boolean readsOtherFields) {
        return switch (change.kind()) {
            case "storage" -> Optional.of(change.subject() + " has been rewritten");
            case "shape" -> Optional.of("the columns of " + change.subject() + " have changed");
            case "layout" -> Optional.of("a contract has changed how records read");
            case "code" -> Optional.of("a function or a type that the document uses has changed");
            case "hidden" -> Optional.of("documents have been made from more than their records");
            case "label" -> Optional.of("a value of an enum has been renamed");
            case "expression" -> Optional.of("a virtual column has been given another expression");
            case "partition" -> Optional.of("a partition has been detached or dropped");
            case "trigger", "disabled" -> Optional.of("one of our triggers has been disabled");
            case "fields" ->
                Optional.of("a column that the document reads has changed").filter(_ -> readsOtherFields);
            case "name" -> Optional.of("another table has taken the name " + change.subject());
            case "column" ->
                Optional.of("another column has taken the name " + change.subject())
                        .filter(_ ->
                                read.stream().anyMatch(field -> field.name().equals(change.subject())));
            case "new partition" ->
                Optional.of("the partition " + change.subject() + " has come with rows")
                        .filter(_ -> hasRows(session, Objects.requireNonNull(change.subject())));
            default -> Optional.empty();
        };
    }

    private @Nullable String obstacle(Session session, Seen seen) {
        Optional<Blocker> hidden = new HiddenDependencies(session, datasetShard.names()).ofDocuments(layout);
        if (hidden.isPresent()) {
            return hidden.get().message() + "; replace the function, or rebuild the index without it";
        }
        if (seen.has("disabled")) {
            return "it is still disabled; enable it, or run verify";
        }
        String ready = session.hasSchema(datasetShard.names().move()) ? "ready_in_a_move" : "ready";
        return session.isTrue(statement(ready)) ? null : NOT_READY;
    }

    private List<Table.Column> fields(Session session) {
        return fields(session, datasetShard.names());
    }

    static List<Table.Column> fields(Session session, Names names) {
        // The functions of the release before show records as they hold them.
        String shown = names.code() + ".shown";
        return Table.require(session, session.hasRelation(shown) ? shown : names.code() + ".record")
                .columns();
    }

    private void keep(Seen seen, String fields, Mark mark) {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(REPLY_LIMIT);
            session.query(
                    statement("keep"), _ -> true, seen.source(), seen.was(), fields, Json.text(mark), layout.value());
        }
    }

    private String statement(String name) {
        SqlTemplate template = datasetShard.names().template();
        return template.with("outdated", template.render("shard/shard#outdated"))
                .with("versionsName", Sql.literal(datasetShard.names().state() + ".versions"))
                .with("now", template.render("index/feed_sources#now"))
                .render("index/feed_sources#" + name);
    }
}
