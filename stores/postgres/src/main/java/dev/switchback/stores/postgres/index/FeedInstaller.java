package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Neighbours;
import dev.switchback.stores.postgres.catalog.Probe;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.Blueprint;
import dev.switchback.stores.postgres.codegen.HiddenDependencies;
import dev.switchback.stores.postgres.codegen.Partitions;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts and stops feeding an index's layouts from one shard. */
public record FeedInstaller(Site site) {

    private static final int SAMPLE = 200;
    private static final LayoutId REHEARSED = new LayoutId(0);

    void apply(IndexOrders orders, LockAttempt attempt) {
        Installed installed = site.installed()
                .orElseThrow(() ->
                        ProblemException.refused("not_adopted", "it does not hold the dataset", "restore the shard"));
        String versions = site.names().state() + ".versions";
        List<String> tables =
                Stream.concat(installed.tables().stream(), Stream.of(versions)).toList();
        site.step(tables, LockMode.EVERYONE, session -> {
            if (!site.beginFrom(installed, session)) {
                return;
            }
            Scope scope =
                    prepare(session).with("index", Sql.literal(orders.name())).with("shard", site.index());
            long applied = session.number(scope.render("index/feed#applied"), orders.name());
            if (applied > orders.epoch().value()) {
                return;
            }
            List<LayoutId> held = session.query(
                    scope.fill("SELECT layout FROM ${feed}.layouts WHERE index = ?"),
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
            added.forEach(layout -> createDocuments(session, scope, layout.id(), layout.plan()));
            if (installed.moving()) {
                // A new store may lack what only the query uses, and must then not take the index over.
                added.forEach(layout -> session.execute(scope.with("layout", layout.id())
                        .fill("SELECT FROM ${feed}.documents_${layout}('{}', NULL, NULL, 0)")));
            }
            boolean feeding = !wanted.isEmpty()
                    || session.isTrue(
                            scope.fill("SELECT EXISTS (SELECT FROM ${feed}.layouts WHERE index <> ?)"), orders.name());
            List<String> open = session.texts(scope.fill("SELECT name FROM ${feed}.truncatable"));
            List<String> guarded = installed.tables().stream()
                    .filter(table -> !open.contains(table))
                    .toList();

            boolean dropping = !removed.isEmpty();
            List<String> locked = Stream.concat((feeding ? open : guarded).stream(), Stream.of(versions))
                    .toList();
            session.commit(site.lockExisting(session, locked, dropping ? LockMode.EVERYONE : LockMode.WRITERS, attempt)
                    + Sql.lines(
                            added, layout -> scope.with("layout", layout.id()).render("index/feed#attach"))
                    + Sql.lines(removed, id -> detach(scope.with("layout", id)))
                    + scope.fill("SELECT ${feed}.follow_layouts();\n")
                    + (feeding
                            ? Sql.lines(
                                    open, table -> scope.with("table", table).render("index/feed#guard_table"))
                            : Sql.lines(guarded, table -> Shelf.dropTrigger("switchbackix_truncate", table))
                                    + Shelf.dropFunction(scope.fill("${feed}.ticket")))
                    + Partitions.installed(scope).cover()
                    + scope.with("epoch", orders.epoch())
                            .with("released", orders.releasing())
                            .render("index/feed#record_orders"));
            if (dropping) {
                session.execute(scope.render("index/feed#sweep"));
            }
        });
    }

    private static String detach(Scope layout) {
        return Sql.lines(
                        List.of("inserted_${layout}", "updated_${layout}"),
                        trigger -> Shelf.dropTrigger(layout.fill(trigger), layout.fill("${state}.versions")))
                + Shelf.dropFunction(layout.fill("${feed}.documents_${layout}"))
                + Shelf.dropFunction(layout.fill("${feed}.made_for_${layout}"))
                + layout.render("index/feed#detach");
    }

    /** Makes some documents with the code that the index would run, in a transaction that is rolled back. */
    public Feed.Sample sample(Session session, IndexPlan plan) {
        Installed installed = Installed.require(session, site.names());
        session.begin("");
        Probe probe = probe(session, plan);
        probe.uses().stream().map(Probe.Use::table).findFirst().ifPresent(table -> {
            throw ProblemException.refused(
                    "bad_document",
                    "document reads " + table + ", whose changes would not reach the index",
                    "take each value from record");
        });
        Scope scope = prepare(session);
        createDocuments(session, scope, REHEARSED, plan);
        new HiddenDependencies(session, site.names()).requireNoneInDocuments(REHEARSED);
        long began = System.nanoTime();
        try {
            List<Feed.Entry> entries = session.queryWithin(
                    Integer.MAX_VALUE,
                    PostgresFeed.reading(scope, REHEARSED, PostgresFeed.BATCH_OF_RANGE),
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
        Scope scope = prepare(session);
        createDocuments(session, scope, REHEARSED, plan);
        Set<Integer> absent = Set.copyOf(session.query(
                scope.fill("SELECT place FROM ${feed}.absent(?::text[])"),
                row -> row.getInt(1),
                Parcels.parameters(Parcels.parts(keys))));
        String reading = PostgresFeed.reading(scope, REHEARSED, PostgresFeed.BATCH_OF_KEYS);
        // One at a time, since a document may be large.
        IntStream.range(0, keys.size())
                .filter(place -> !absent.contains(place))
                .forEach(place -> session.queryWithin(
                                Integer.MAX_VALUE, reading, PostgresFeed::entry, Parcels.parameters(keys.get(place)))
                        .forEach(each));
    }

    private Probe probe(Session session, IndexPlan plan) {
        List<Table.Column> fields =
                Table.require(session, site.names().code() + ".shown").columns();
        return Probe.overRecord(session, site.names(), "document", fields, plan.document());
    }

    /** Creates the schema if need be, and gives the values for its templates. */
    private Scope prepare(Session session) {
        Keys.useOwnOperators(session, site.names(), List.of());
        SearchPath.guard(session);
        Keys keys = Keys.installed(session, site.names(), site.slicing());
        Scope scope =
                Errors.addTo(keys.scope()).with("pinned", Blueprint.PINNED).with("dataErrors", Errors.DATA_ERRORS);
        if (!FeedFormat.exists(session, site.names())) {
            session.execute(FeedFormat.withPasses(scope)
                    .with("format", FeedFormat.FIRST)
                    .render("index/feed#schema"));
        }
        FeedFormat.upgrade(session, site);
        new Neighbours(session, site.names()).afterCreatingOurs();
        return scope;
    }

    /** Where a key has several spellings, its document is under the record's own, and each other one is given as deleted. */
    private void createDocuments(Session session, Scope prepared, LayoutId layout, IndexPlan plan) {
        Keys keys = Keys.installed(session, site.names(), site.slicing());
        Scope named = prepared.with("layout", layout)
                .with("keyOfRecord", keys.of("(_w._record).", site.slicing().keyColumns()));
        Scope scope = keys.haveOneSpelling()
                ? named.with("keysGiven", named.fill("${code}.keys_of(_parts)")).with("isItsId", true)
                : named.with("keysGiven", named.render("codegen/keys#with_other_spellings"))
                        .with("isItsId", named.render("codegen/keys#is_its_id"));
        session.execute(scope.with("pinned", Blueprint.pinnedFor(plan.document()))
                .with(
                        "document",
                        scope.with("record", "_w._record")
                                .with("query", plan.document())
                                .render("index/feed#document"))
                .with(
                        "systemClasses",
                        Sql.list(Errors.SYSTEM_CLASSES.stream().sorted().toList(), Sql::literal))
                .with("keysAsked", scope.render("index/feed#keys_asked"))
                .render("index/feed#documents"));
    }
}
