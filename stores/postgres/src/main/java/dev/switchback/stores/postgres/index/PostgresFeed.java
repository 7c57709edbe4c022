package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.Source;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Suspensions;
import dev.switchback.stores.api.Verification;
import dev.switchback.stores.api.Watch;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.ChangePoller;
import dev.switchback.stores.postgres.jdbc.ConfirmedReads;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.ReplyLimit;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.shard.MisfitList;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.PostgresWatch;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls the functions of feed.sql. */
public final class PostgresFeed implements Feed {

    static final String BATCH_OF_KEYS = "batch_of_keys(%s, ?::text[])";
    static final String BATCH_OF_RANGE = "batch_of_range(%s, ?::text[], ?::text[], ?)";

    private static final Duration STANDBYS_WAIT = Duration.ofSeconds(4);
    private static final String RUN_IF_STANDBYS =
            new SqlTemplate().with("run", ConfirmedReads.RUN).render("index/feed_sources#run_if_standbys");
    private static final Fence CLOSED = new Fence(Epoch.NONE, Epoch.NONE, 0, false, null, List.of());

    private final DatasetShard datasetShard;
    private final ChangePoller pulse;
    private final String index;
    private final SqlTemplate template;
    private final PostgresShard shard;
    private final FeedCalls calls;
    private final Map<LayoutId, String> takes = new ConcurrentHashMap<>();

    /** {@code run} is null on a server that has no synchronous standbys. */
    private record BatchRow(
            Entry entry, int passed, int asked, @Nullable String run) {}

    private record Taken(BatchRow row, List<String> unknownPartitions) {}

    public PostgresFeed(DatasetShard datasetShard, ChangePoller pulse, String index) {
        this.datasetShard = datasetShard;
        this.pulse = pulse;
        this.index = index;
        this.template = datasetShard.names().template();
        this.calls = new FeedCalls(datasetShard);
        this.shard = new PostgresShard(datasetShard);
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
        return new FeedLooker(datasetShard, index).look();
    }

    @Override
    public Watch watch() {
        return PostgresWatch.ofIndex(
                datasetShard,
                pulse,
                template.with("index", Sql.literal(index))
                        .with("versionsName", Sql.literal(datasetShard.names().state() + ".versions"))
                        .render("index/feed#glance"));
    }

    @Override
    public void apply(IndexOrders orders, LockAttempt attempt) {
        new FeedInstaller(datasetShard).apply(orders, attempt);
    }

    @Override
    public boolean predates(LayoutId layout) {
        try (Session session = datasetShard.server().brief()) {
            return FeedFormat.exists(session, datasetShard.names())
                    ? session.number(template.render("index/feed#applied"), index) < layout.value()
                    : Installed.exists(session, datasetShard.names());
        }
    }

    @Override
    public Batch take(LayoutId layout, int limit, List<Stamp> held) {
        String[] flat = held.stream()
                .flatMap(stamp -> Stream.concat(
                        stamp.key().stream(),
                        Stream.of(
                                        stamp.version().epoch().value(),
                                        stamp.version().counter())
                                .map(String::valueOf)))
                .toArray(String[]::new);
        String take = takes.computeIfAbsent(
                layout,
                _ -> Partitions.installed(template.with("layout", layout)
                                .with("read", reading(template, layout, "batch_of_outbox(%s, ?, ?::text[])")))
                        .render("index/feed_sources#take"));
        return batchOf(
                limit,
                allowed -> calls.ifInstalled(session -> {
                    List<Taken> taken = session.queryWithin(
                            allowed,
                            take,
                            row -> new Taken(batchRow(row), List.of((String[])
                                    row.getArray(10).getArray())),
                            limit,
                            flat);
                    if (!taken.isEmpty()) {
                        new PostgresSource(calls, datasetShard, layout)
                                .notePartitions(session, taken.getFirst().unknownPartitions());
                    }
                    return taken.stream().map(Taken::row).toList();
                }));
    }

    @Override
    public void clear(LayoutId layout, List<? extends Versioned> landed) {
        calls.promptly(
                "SELECT ${feed}.clear(?, ?::text[], ?, ?)",
                _ -> true,
                layout.value(),
                parts(landed),
                epochs(landed),
                counters(landed));
    }

    @Override
    public void thin(LayoutId layout) {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(FeedCalls.REPLY_LIMIT);
            session.execute(template.with("outbox", datasetShard.names().feed() + ".outbox")
                    .with("ofReceiver", "layout = " + layout)
                    .with("keyNames", String.join(", ", Keys.parts(datasetShard.slicing())))
                    .render("codegen/upkeep#thin_outbox"));
        }
        compact();
    }

    @Override
    public void compact() {
        try (Session session = datasetShard.server().background()) {
            session.execute(template.render("index/feed#forget_past_misfits"));
            session.execute(template.fill("VACUUM (SKIP_LOCKED, INDEX_CLEANUP on) ${feed}.outbox"));
            new FeedInstaller(datasetShard).addPosters(session);
        }
    }

    @Override
    public Batch documents(LayoutId layout, List<List<String>> keys) {
        calls.upgradeOnce();
        return batchOf(
                Integer.MAX_VALUE,
                allowed -> calls.patientlyWithin(
                        allowed,
                        reading(template, layout, BATCH_OF_KEYS),
                        PostgresFeed::batchRow,
                        Parcels.parts(keys)));
    }

    @Override
    public Batch documents(LayoutId layout, Ranges.Range range, int size) {
        calls.upgradeOnce();
        return batchOf(
                size,
                allowed -> calls.patientlyWithin(
                        allowed,
                        reading(template, layout, BATCH_OF_RANGE),
                        PostgresFeed::batchRow,
                        range.from(),
                        range.upto(),
                        size));
    }

    @Override
    public void noteMisfits(LayoutId layout, List<Entry> entries) {
        note(layout, entries);
        List<Entry> written = entries.stream()
                .filter(entry -> entry.failure() != null && entry.version().counter() > 0)
                .toList();
        if (written.isEmpty()) {
            return;
        }
        // A later version ends a misfit. This call may come so late that the record's delete has been collected.
        List<Entry> gone = calls
                .promptly(
                        template.with("keyNames", Keys.partList(datasetShard.slicing()))
                                .with("keyOfK", Sql.columns("k.", Keys.parts(datasetShard.slicing())))
                                .render("index/feed#unversioned"),
                        row -> written.get(row.getInt(1)),
                        parts(written))
                .stream()
                .map(entry -> new Entry(entry.key(), entry.version(), null, null, entry.door()))
                .toList();
        if (!gone.isEmpty()) {
            note(layout, gone);
        }
    }

    private void note(LayoutId layout, List<Entry> entries) {
        calls.promptly(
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
        return Set.copyOf(calls.patiently(
                "SELECT * FROM ${feed}.misfits_among(?, ?::text[])",
                Parcels::key,
                layout.value(),
                Parcels.parts(keys)));
    }

    @Override
    public boolean leap(List<String> key, Version past) {
        return calls
                .promptly(
                        "SELECT ${feed}.leap(?::text[], ?, ?) WHERE to_regnamespace(${moveName}) IS NULL",
                        row -> row.getBoolean(1),
                        key,
                        past.epoch().value(),
                        past.counter())
                .stream()
                .findFirst()
                .orElseThrow(() -> StoreException.notReady("in a move, no version may rise in one store alone"));
    }

    @Override
    public Map<Integer, Boolean> absent(List<List<String>> keys) {
        return calls
                .patiently(
                        "SELECT * FROM ${feed}.absent(?::text[])",
                        row -> Map.entry(row.getInt(1), row.getBoolean(2)),
                        Parcels.parts(keys))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Boolean::logicalAnd));
    }

    @Override
    public void divide(LayoutId layout) {
        calls.patiently("SELECT ${feed}.divide(?)", _ -> true, layout.value());
    }

    @Override
    public List<Ranges.Range> unfinished(LayoutId layout, Ranges.Pass pass) {
        try (Session session = datasetShard.server().background()) {
            return session.records(PassCode.ofIndex(template, layout.value()).unfinished(pass), Ranges.Range.class);
        }
    }

    @Override
    public boolean advance(
            LayoutId layout, Ranges.Pass pass, Ranges.Range range, @Nullable List<String> ends, int records) {
        PassCode code = PassCode.ofIndex(template, layout.value());
        return !calls.patiently(
                        code.template()
                                .with("advance", code.advance(pass, "FROM chunk"))
                                .render("index/feed#advance"),
                        _ -> true,
                        range.id(),
                        range.round(),
                        range.from(),
                        ends,
                        records)
                .isEmpty();
    }

    @Override
    public Fence fence() {
        return calls
                .ifInstalled(session -> session.records(template.render("index/feed#fence"), Fence.class, index))
                .stream()
                .findFirst()
                .orElse(CLOSED);
    }

    @Override
    public OptionalLong close(Fence seen, Epoch epoch) {
        return calls
                .promptly(
                        template.render("index/feed#close_fence"),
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
        calls.promptly(
                template.render("index/feed#open_fence"),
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
    public Duration probe() {
        return shard.probe();
    }

    @Override
    public Checkpoints checkpoints(LayoutId layout) {
        return new PostgresCheckpoints(datasetShard, layout);
    }

    @Override
    public Suspensions suspensions(LayoutId layout) {
        return new PostgresSuspensions(calls, datasetShard, layout);
    }

    @Override
    public Source source(LayoutId layout) {
        return new PostgresSource(calls, datasetShard, layout);
    }

    @Override
    public Verification verification(LayoutId layout) {
        return new PostgresVerification(calls, datasetShard, layout);
    }

    @Override
    public void skipCopy(LayoutId layout) {
        divide(layout);
        calls.patiently(template.render("index/feed#skip_copy"), _ -> true, layout.value());
    }

    @Override
    public List<List<String>> misfitsAfter(LayoutId layout, @Nullable List<String> key, int most) {
        return MisfitList.keysAfter(
                datasetShard, datasetShard.names().feed() + ".standing_misfits", "layout = " + layout, key, most);
    }

    @Override
    public Sessions sessions() {
        return shard;
    }

    /** The query for one of the calls of feed_batches.sql, in which {@code %s} stands for the layout. */
    static String reading(SqlTemplate template, LayoutId layout, String call) {
        return template.with("layout", layout)
                .with("runIfStandbys", RUN_IF_STANDBYS)
                .with("asked", ReplyLimit.ifThereIsRoom("all_bytes", "asked"))
                .with("batch", call.formatted(layout))
                .render("index/feed_batches#read");
    }

    private static BatchRow batchRow(ResultSet row) throws SQLException {
        return new BatchRow(entry(row), row.getInt(7), row.getInt(8), row.getString("run"));
    }

    /** Two spellings of a key, which were read apart, give the same entries. */
    private Batch batchOf(int limit, IntFunction<List<BatchRow>> reading) {
        List<BatchRow> rows = ByteBudget.read(
                reading,
                all -> all.stream()
                        .map(row -> row.entry().source())
                        .mapToLong(source -> source == null ? 0 : source.length())
                        .sum());
        if (rows.isEmpty()) {
            return new Batch(List.of(), 0, false);
        }
        String run = rows.getFirst().run();
        if (run != null) {
            // No document enters an index while a failover could take its record back.
            datasetShard
                    .server()
                    .standbys()
                    .confirmedReads()
                    .await(datasetShard.server(), ConfirmedReads.Seen.anything(run), STANDBYS_WAIT);
        }
        Map<List<String>, Entry> entries = new LinkedHashMap<>();
        rows.forEach(row -> entries.putIfAbsent(row.entry().key(), row.entry()));
        BatchRow last = rows.getLast();
        return new Batch(
                List.copyOf(entries.values()), last.passed(), last.passed() < last.asked() || last.asked() >= limit);
    }

    private static List<String> parts(List<? extends Versioned> entries) {
        return Parcels.parts(entries.stream().map(Versioned::key).toList());
    }

    private static long[] epochs(List<? extends Versioned> entries) {
        return entries.stream()
                .mapToLong(entry -> entry.version().epoch().value())
                .toArray();
    }

    private static long[] counters(List<? extends Versioned> entries) {
        return entries.stream().mapToLong(entry -> entry.version().counter()).toArray();
    }
}
