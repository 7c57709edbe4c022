package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.GuardedLocks;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.drift.HiddenDependencies;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts and stops feeding an index's layouts from one shard. */
public record FeedInstaller(DatasetShard datasetShard) {

    private static final int SAMPLE = 200;
    private static final LayoutId REHEARSED = new LayoutId(0);

    void apply(IndexOrders orders, LockAttempt attempt) {
        Installed installed = datasetShard
                .installed()
                .orElseThrow(() ->
                        ProblemException.refused("not_adopted", "it does not hold the dataset", "restore the shard"));
        String versions = datasetShard.names().state() + ".versions";
        List<String> tables =
                Stream.concat(installed.tables().stream(), Stream.of(versions)).toList();
        datasetShard.step(tables, LockMode.EVERYONE, session -> {
            if (!datasetShard.beginFrom(installed, session)) {
                return;
            }
            SqlTemplate template =
                    prepare(session).with("index", Sql.literal(orders.name())).with("shard", datasetShard.index());
            long applied = session.number(template.render("index/feed#applied"), orders.name());
            if (applied > orders.epoch().value()) {
                return;
            }
            List<LayoutId> held = session.query(
                    template.fill("SELECT layout FROM ${feed}.layouts WHERE index = ?"),
                    row -> new LayoutId(row.getLong(1)),
                    orders.name());
            List<IndexLayout> wanted =
                    orders.attached().stream().map(IndexOrders.Attached::layout).toList();
            List<IndexLayout> added = wanted.stream()
                    .filter(layout -> !held.contains(layout.id()))
                    .toList();
            List<LayoutId> removed = held.stream()
                    .filter(id ->
                            wanted.stream().noneMatch(layout -> layout.id().equals(id)))
                    .toList();
            added.forEach(layout -> createDocuments(session, template, layout.id(), layout.plan()));
            if (installed.moving()) {
                // A new store may lack what only the query uses, and must then not take the index over.
                added.forEach(layout -> session.execute(template.with("layout", layout.id())
                        .fill("SELECT FROM ${feed}.documents_${layout}('{}', NULL, NULL, 0)")));
            }
            boolean feeding = !wanted.isEmpty()
                    || session.isTrue(
                            template.fill("SELECT EXISTS (SELECT FROM ${feed}.layouts WHERE index <> ?)"),
                            orders.name());
            List<String> open = session.texts(template.fill("SELECT name FROM ${feed}.truncatable"));
            List<String> guarded = installed.tables().stream()
                    .filter(table -> !open.contains(table))
                    .toList();

            boolean dropping = !removed.isEmpty();
            List<String> locked = Stream.concat((feeding ? open : guarded).stream(), Stream.of(versions))
                    .toList();
            session.commit(datasetShard.lockExisting(
                            session, locked, dropping ? LockMode.EVERYONE : LockMode.WRITERS, attempt)
                    + Sql.lines(
                            added,
                            layout -> template.with("layout", layout.id()).render("index/feed#attach"))
                    + Sql.lines(removed, id -> detach(template.with("layout", id)))
                    + template.fill("SELECT ${feed}.follow_layouts();\n")
                    + (feeding
                            ? Sql.lines(
                                    open, table -> template.with("table", table).render("index/feed#guard_table"))
                            : Sql.lines(guarded, table -> DeferredDrops.dropTrigger("switchbackix_truncate", table))
                                    + DeferredDrops.dropFunction(template.fill("${feed}.ticket")))
                    + Partitions.installed(template).cover()
                    + template.with("epoch", orders.epoch())
                            .with("released", orders.releasing())
                            .render("index/feed#record_orders"));
            if (dropping) {
                session.execute(template.render("index/feed#sweep"));
            }
        });
    }

    private static String detach(SqlTemplate layout) {
        return Sql.lines(
                        List.of("inserted_${layout}", "updated_${layout}"),
                        trigger -> DeferredDrops.dropTrigger(layout.fill(trigger), layout.fill("${state}.versions")))
                + DeferredDrops.dropFunction(layout.fill("${feed}.documents_${layout}"))
                + DeferredDrops.dropFunction(layout.fill("${feed}.made_for_${layout}"))
                + layout.render("index/feed#detach");
    }

    /** Makes some documents with the code that the index would run, in a transaction that is rolled back. */
    public Feed.Sample sample(Session session, IndexPlan plan) {
        Installed installed = Installed.require(session, datasetShard.names());
        session.begin("");
        QueryDescriber probe = probe(session, plan);
        probe.uses().stream().map(QueryDescriber.Use::table).findFirst().ifPresent(table -> {
            throw ProblemException.refused(
                    "bad_document",
                    "document reads " + table + ", whose changes would not reach the index",
                    "take each value from record");
        });
        SqlTemplate template = prepare(session);
        createDocuments(session, template, REHEARSED, plan);
        new HiddenDependencies(session, datasetShard.names()).requireNoneInDocuments(REHEARSED);
        long began = System.nanoTime();
        try {
            List<Feed.Entry> entries = session.queryWithin(
                    Integer.MAX_VALUE,
                    PostgresFeed.reading(template, REHEARSED, PostgresFeed.BATCH_OF_RANGE),
                    PostgresFeed::entry,
                    null,
                    null,
                    SAMPLE);
            return new Feed.Sample(
                    Table.require(session, installed.tables().getFirst()).rows(),
                    Table.names(probe.columns()),
                    entries,
                    (System.nanoTime() - began) / 1e9);
        } catch (StoreException e) {
            throw Refusals.ofSql("document", e);
        }
    }

    /** For a plan that has been sampled, and of those keys that have a record here. The caller rolls back. */
    public void forEachDocument(Session session, IndexPlan plan, List<List<String>> keys, Consumer<Feed.Entry> each) {
        session.begin("");
        SqlTemplate template = prepare(session);
        createDocuments(session, template, REHEARSED, plan);
        Set<Integer> absent = Set.copyOf(session.query(
                template.fill("SELECT place FROM ${feed}.absent(?::text[])"),
                row -> row.getInt(1),
                Parcels.parameters(Parcels.parts(keys))));
        String reading = PostgresFeed.reading(template, REHEARSED, PostgresFeed.BATCH_OF_KEYS);
        // One at a time, since a document may be large.
        IntStream.range(0, keys.size())
                .filter(place -> !absent.contains(place))
                .forEach(place -> session.queryWithin(
                                Integer.MAX_VALUE, reading, PostgresFeed::entry, Parcels.parameters(keys.get(place)))
                        .forEach(each));
    }

    private QueryDescriber probe(Session session, IndexPlan plan) {
        if (!FeedFormat.exists(session, datasetShard.names())) {
            RecordForm.showEnums(session, datasetShard.names());
        }
        List<Table.Column> fields =
                Table.require(session, datasetShard.names().code() + ".shown").columns();
        return QueryDescriber.overRecord(session, datasetShard.names(), "document", fields, plan.document());
    }

    /** Creates the schema if need be, and gives the values for its templates. */
    private SqlTemplate prepare(Session session) {
        SqlTemplate template = templateFor(session);
        boolean isNew = !FeedFormat.exists(session, datasetShard.names());
        if (isNew) {
            RecordForm.showEnums(session, datasetShard.names());
            session.execute(FeedFormat.withPasses(template)
                    .with("format", FeedFormat.FIRST)
                    .with("landedInOutbox", template.render("index/feed#landed_in_outbox"))
                    .render("index/feed#schema"));
        }
        FeedFormat.upgrade(session, datasetShard);
        if (isNew) {
            FeedFormat.addPosters(session, datasetShard.names(), template);
        }
        new DumpAndPublicationRights(session, datasetShard.names()).afterCreatingOurs();
        return template;
    }

    /** For a schema that an earlier release made. It locks the outbox, so it has a transaction of its own. */
    void addPosters(Session session) {
        if (session.isTrue(datasetShard.names().template().render("index/feed_posters#are_missing"))) {
            session.begin("");
            FeedFormat.addPosters(session, datasetShard.names(), templateFor(session));
            session.commit("");
        }
    }

    private SqlTemplate templateFor(Session session) {
        Keys.useOwnOperators(session, datasetShard.names(), List.of());
        SearchPath.guard(session);
        Keys keys = Keys.installed(session, datasetShard.names(), datasetShard.slicing());
        return Errors.addTo(keys.template()).with("pinned", Blueprint.PINNED).with("dataErrors", Errors.DATA_ERRORS);
    }

    /** Where a key has several spellings, its document is under the record's own, and each other one is given as deleted. */
    private void createDocuments(Session session, SqlTemplate prepared, LayoutId layout, IndexPlan plan) {
        Keys keys = Keys.installed(session, datasetShard.names(), datasetShard.slicing());
        SqlTemplate named = prepared.with("layout", layout)
                .with(
                        "keyOfRecord",
                        keys.of("(_w._record).", datasetShard.slicing().keyColumns()));
        SqlTemplate template = keys.haveOneSpelling()
                ? named.with("keysGiven", named.fill("${code}.keys_of(_parts)")).with("isItsId", true)
                : named.with("keysGiven", named.render("codegen/record/keys#with_other_spellings"))
                        .with("isItsId", named.render("codegen/record/keys#is_its_id"));
        session.execute(template.with("pinned", Blueprint.pinnedFor(plan.document()))
                .with(
                        "document",
                        template.with("record", "_w._record")
                                .with("query", plan.document())
                                .render("index/feed#document"))
                .with(
                        "systemClasses",
                        Sql.list(Errors.SYSTEM_CLASSES.stream().sorted().toList(), Sql::literal))
                .with("keysAsked", template.render("index/feed#keys_asked"))
                .render("index/feed#documents"));
        session.execute(new GuardedLocks(datasetShard.names()).guardNewFunctions());
    }
}
