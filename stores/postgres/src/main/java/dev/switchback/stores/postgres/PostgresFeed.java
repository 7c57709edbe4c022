package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Suspensions;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the functions of feed.sql. */
final class PostgresFeed implements Feed {

    private static final Fence CLOSED = new Fence(Epoch.NONE, Epoch.NONE, 0, false, null, List.of());
    private static final Duration REPLY_LIMIT = Duration.ofMinutes(2);

    private static final Blocker OLD_DISK = Blocker.of(
            "verdict_void",
            "since verification began, the search cluster came back with an old or empty disk",
            "run verify, which begins once the index has caught up");

    private final Site site;
    private final String index;
    private final Scope scope;
    private final PostgresShard shard;
    private volatile boolean installed;

    private record Disarmed(String table, String arm) {}

    private record Counted(
            LayoutId layout,
            long round,
            long verifiedRound,
            long totalRecords,
            boolean verdictVoid,
            boolean diskWasOld,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Flagged misfits,
            Flagged differences) {

        Progress progress(Optional<Blocker> hidden) {
            MirrorFacts facts = new MirrorFacts(
                    layout,
                    copied,
                    copied,
                    false,
                    verifiedRound,
                    hidden.isPresent()
                            ? Flagged.faults(misfits, differences, hidden)
                            : diskWasOld
                                    ? Flagged.faults(misfits, differences, Optional.of(OLD_DISK))
                                    : Flagged.faults(misfits, differences, false, verdictVoid),
                    List.of());
            return new Progress(
                    facts,
                    round,
                    copied ? copiedRecords : Math.max(totalRecords, copiedRecords),
                    copiedRecords,
                    verifiedRecords);
        }
    }

    PostgresFeed(Site site, String index) {
        this.site = site;
        this.index = index;
        this.scope = site.names().scope();
        this.shard = new PostgresShard(site);
    }

    static Entry entry(ResultSet row) throws SQLException {
        return new Entry(Parcels.key(row), version(row), row.getString(4), row.getString(5), row.getLong(6));
    }

    static Stamp stamp(ResultSet row) throws SQLException {
        return new Stamp(Parcels.key(row), version(row));
    }

    private static Version version(ResultSet row) throws SQLException {
        return new Version(new Epoch(row.getLong(2)), row.getLong(3));
    }

    @Override
    public Seen look() {
        try (Session session = site.server().background()) {
            Optional<LookStart> start = LookStart.of(session, site.names());
            Optional<Long> number = start.map(LookStart::number);
            if (start.isEmpty() || !(start.get().present().feed() || FeedInstaller.exists(session, site.names()))) {
                return new Seen(number.orElse(0L), Epoch.NONE, Epoch.NONE, false, List.of(), Duration.ZERO);
            }
            FeedFormat.upgrade(session, site);
            session.execute(scope.render("feed_rounds#void_if_tampered"));
            // The epoch first, so that it is never ahead of the layouts that are reported with it.
            Epoch epoch = new Epoch(session.number(scope.render("feed#applied") + " AND NOT released", index));
            String ofLayout = " WHERE layout = l.layout";
            List<Counted> layouts = session.records(
                    scope.with(
                                    "misfits",
                                    Flagged.query(
                                            site.names().feed() + ".standing_misfits" + ofLayout,
                                            "reason",
                                            String.join(", ", Keys.parts(site.slicing()))))
                            .with(
                                    "differences",
                                    Flagged.query(site.names().feed() + ".differences" + ofLayout, "kind", "label"))
                            .render("feed#look"),
                    Counted.class,
                    index);
            List<Progress> progress = layouts.stream()
                    .map(each ->
                            each.progress(new HiddenDependencies(session, site.names()).ofDocuments(each.layout())))
                    .toList();
            return session.query(
                            scope.fill("SELECT epoch, EXISTS (SELECT FROM ${feed}.truncatable), ")
                                    + scope.render("shard#replica_lag")
                                    + scope.fill(" FROM ${state}.state"),
                            row -> new Seen(
                                    number.orElseThrow(),
                                    epoch,
                                    new Epoch(row.getLong(1)),
                                    row.getBoolean(2) && !layouts.isEmpty(),
                                    progress,
                                    Duration.ofMillis(row.getLong(3))))
                    .getFirst();
        }
    }

    @Override
    public void apply(IndexOrders orders, LockAttempt attempt) {
        new FeedInstaller(site).apply(orders, attempt);
    }

    @Override
    public boolean predates(LayoutId layout) {
        try (Session session = site.server().brief()) {
            return FeedInstaller.exists(session, site.names())
                    ? session.number(scope.render("feed#applied"), index) < layout.value()
                    : Installed.exists(session, site.names());
        }
    }

    @Override
    public void armTriggers(LockAttempt attempt) {
        List<Disarmed> disarmed;
        try (Session session = site.server().background()) {
            disarmed = session.records(scope.render("feed_rounds#disarmed"), Disarmed.class);
        }
        List<String> tables = disarmed.stream().map(Disarmed::table).distinct().toList();
        if (!tables.isEmpty()) {
            site.step(
                    tables,
                    Site.LockMode.WRITERS,
                    session -> session.begin("")
                            .commit(site.lock(tables, Site.LockMode.WRITERS, attempt)
                                    + Sql.lines(disarmed, Disarmed::arm)));
        }
    }

    @Override
    public List<Entry> take(LayoutId layout, int limit) {
        return ifInstalled(session ->
                session.query(scope.fill(withDoor(layout) + "take(?, ?)"), PostgresFeed::entry, layout.value(), limit));
    }

    @Override
    public void clear(LayoutId layout, List<Entry> landed) {
        promptly(
                "SELECT ${feed}.clear(?, ?::text[], ?, ?)",
                _ -> true,
                layout.value(),
                parts(landed),
                epochs(landed),
                counters(landed));
    }

    @Override
    public void thin(LayoutId layout) {
        try (Session session = site.server().background()) {
            session.awaitRepliesFor(REPLY_LIMIT);
            session.execute(scope.with("outbox", site.names().feed() + ".outbox")
                    .with("ofReceiver", "layout = " + layout)
                    .with("keyNames", String.join(", ", Keys.parts(site.slicing())))
                    .render("upkeep#thin_outbox"));
        }
        compact();
    }

    @Override
    public void compact() {
        try (Session session = site.server().background()) {
            session.execute(scope.render("feed#forget_past_misfits"));
            session.execute(scope.fill("VACUUM (SKIP_LOCKED, INDEX_CLEANUP on) ${feed}.outbox"));
        }
    }

    @Override
    public List<Entry> documents(LayoutId layout, List<List<String>> keys) {
        return call(
                withDoor(layout) + "documents_" + layout + "(?::text[], NULL, NULL, 0)",
                PostgresFeed::entry,
                Parcels.parts(keys));
    }

    @Override
    public List<Entry> documents(LayoutId layout, Ranges.Range range, int size) {
        return call(
                withDoor(layout) + "documents_" + layout + "(NULL, ?::text[], ?::text[], ?)",
                PostgresFeed::entry,
                range.from(),
                range.upto(),
                size);
    }

    @Override
    public void noteMisfits(LayoutId layout, List<Entry> entries) {
        promptly(
                "SELECT ${feed}.note_misfits(?, ?::text[], ?, ?, ?::text[])",
                _ -> true,
                layout.value(),
                parts(entries),
                epochs(entries),
                counters(entries),
                entries.stream().map(Entry::failure).toArray(String[]::new));
    }

    @Override
    public Set<List<String>> misfits(LayoutId layout, List<List<String>> keys) {
        return Set.copyOf(call(
                "SELECT * FROM ${feed}.misfits_among(?, ?::text[])",
                Parcels::key,
                layout.value(),
                Parcels.parts(keys)));
    }

    @Override
    public boolean leap(List<String> key, Version past) {
        return promptly(
                        "SELECT ${feed}.leap(?::text[], ?, ?)",
                        row -> row.getBoolean(1),
                        key,
                        past.epoch().value(),
                        past.counter())
                .getFirst();
    }

    @Override
    public Map<Integer, Boolean> absent(List<List<String>> keys) {
        return call(
                        "SELECT * FROM ${feed}.absent(?::text[])",
                        row -> Map.entry(row.getInt(1), row.getBoolean(2)),
                        Parcels.parts(keys))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Boolean::logicalAnd));
    }

    @Override
    public void divide(LayoutId layout) {
        call("SELECT ${feed}.divide(?)", _ -> true, layout.value());
    }

    @Override
    public List<Ranges.Range> unfinished(LayoutId layout, Ranges.Pass pass) {
        try (Session session = site.server().background()) {
            return session.records(of(pass).render("feed#unfinished"), Ranges.Range.class, layout.value());
        }
    }

    @Override
    public boolean advance(
            LayoutId layout, Ranges.Pass pass, Ranges.Range range, @Nullable List<String> ends, int records) {
        return !call(
                        of(pass).render("feed#advance"),
                        _ -> true,
                        layout.value(),
                        range.id(),
                        range.round(),
                        range.from(),
                        ends,
                        records)
                .isEmpty();
    }

    @Override
    public void beginRound(LayoutId layout, long round) {
        call("SELECT ${feed}.begin_round(?, ?)", _ -> true, layout.value(), round);
    }

    @Override
    public Optional<String> basis(LayoutId layout, long round) {
        return ifInstalled(session -> session.texts(scope.render("feed_rounds#basis"), layout.value(), round)).stream()
                .findFirst();
    }

    @Override
    public Optional<Mark> exchangeMark(LayoutId layout, long round, Mark now) {
        return call(
                        "SELECT * FROM ${feed}.exchange_mark(?, ?, ?)",
                        row -> Json.read(row.getString(1), Mark.class),
                        layout.value(),
                        round,
                        Json.text(now))
                .stream()
                .findFirst();
    }

    @Override
    public List<Stamp> versions(LayoutId layout, Ranges.Range range, int size, boolean recent) {
        return call(
                "SELECT * FROM ${feed}.versions_between(?, ?::text[], ?::text[], ?, ?)",
                PostgresFeed::stamp,
                layout.value(),
                range.from(),
                range.upto(),
                size,
                recent);
    }

    @Override
    public void noteDifferences(LayoutId layout, Map<String, String> differences) {
        call(
                scope.render("feed#note_differences"),
                _ -> true,
                List.copyOf(differences.keySet()),
                List.copyOf(differences.values()),
                layout.value());
    }

    @Override
    public void finishRound(LayoutId layout, long round) {
        call("SELECT ${feed}.finish_round(?, ?)", _ -> true, layout.value(), round);
    }

    @Override
    public Fence fence() {
        return ifInstalled(session -> session.records(scope.render("feed#fence"), Fence.class, index)).stream()
                .findFirst()
                .orElse(CLOSED);
    }

    @Override
    public OptionalLong close(Fence seen, Epoch epoch) {
        return promptly(
                        scope.render("feed#close_fence"),
                        row -> row.getLong(1),
                        epoch.value(),
                        index,
                        seen.turn(),
                        epoch.value())
                .stream()
                .mapToLong(Long::longValue)
                .findFirst();
    }

    @Override
    public void open(long turn, Route route) {
        promptly(
                scope.render("feed#open_fence"),
                _ -> true,
                route.epoch().value(),
                route.authority().value(),
                index,
                turn,
                route.authority().value());
    }

    @Override
    public void ping() {
        shard.ping();
    }

    @Override
    public void probe() {
        shard.probe();
    }

    @Override
    public Checkpoints checkpoints(LayoutId layout) {
        return new PostgresCheckpoints(site, layout);
    }

    @Override
    public Suspensions suspensions(LayoutId layout) {
        return new PostgresSuspensions(this, site, layout);
    }

    @Override
    public Source source(LayoutId layout) {
        return new PostgresSource(site, layout);
    }

    @Override
    public Sessions sessions() {
        return shard;
    }

    /** Traffic comes as soon as an agent has the orders, which may be before the shard has the schema, or this format of it. */
    <T> List<T> ifInstalled(Function<Session, List<T>> query) {
        try (Session session = site.server().foreground()) {
            if (!installed) {
                if (!FeedInstaller.exists(session, site.names())) {
                    return List.of();
                }
                FeedFormat.upgrade(session, site);
            }
            installed = true;
            return query.apply(session);
        } catch (StoreException e) {
            installed = false;
            throw e;
        }
    }

    /** For calls that clients wait for. */
    private <T> List<T> promptly(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = site.server().foreground()) {
            return session.query(scope.fill(sql), reader, Parcels.parameters(values));
        }
    }

    private <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = site.server().background()) {
            session.awaitRepliesFor(REPLY_LIMIT);
            return session.query(scope.fill(sql), reader, Parcels.parameters(values));
        }
    }

    /** In one statement, so that no document is older than its door. The name of a function comes next. */
    private static String withDoor(LayoutId layout) {
        return "SELECT *, (SELECT door FROM ${feed}.layouts WHERE layout = " + layout + ") FROM ${feed}.";
    }

    private Scope of(Ranges.Pass pass) {
        return scope.with("progress", pass == Ranges.Pass.COPY ? "copied" : "verified");
    }

    private static List<String> parts(List<Entry> entries) {
        return Parcels.parts(entries.stream().map(Entry::key).toList());
    }

    private static long[] epochs(List<Entry> entries) {
        return entries.stream()
                .mapToLong(entry -> entry.version().epoch().value())
                .toArray();
    }

    private static long[] counters(List<Entry> entries) {
        return entries.stream().mapToLong(entry -> entry.version().counter()).toArray();
    }
}
