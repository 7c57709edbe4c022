package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Asks one database whether anything has changed, once for all who listen. Runs pulse.sql. */
public final class ChangePoller {

    private static final String CATALOG = catalogQuery();

    /** A glance also depends on the time, so it is due now and then on a server where nothing happens. */
    private static final int BEATS_BETWEEN_GLANCES = 5;

    /** The server tells at once of an altered relation or function, but it takes reading the catalog to find an altered type or role. */
    private static final int BEATS_BETWEEN_READINGS = 5;

    private static final int MOST_PARSINGS = 64;

    private static final int RESTS_FOR_A_READING = 50;

    /** A quicker failure may be of one connection, and costs a look nothing to meet again. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private final Server server;
    private final LongSupplier clockNanos;
    private final Set<Listener> listeners = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean asking = new AtomicBoolean();
    private Beat last = new Beat("", "", 0, "");
    private long configuredMicros;
    private long beats;
    private volatile Duration interval = AgentReport.INTERVAL;
    private List<Subjects> asked = List.of();
    private Object[] parameters = {};
    private String question = "";
    private Reading reading = new Reading(last, 0);

    /** Each session has parsed the question at a time of its own. The catalog has been read since each of these. */
    private final Set<String> parsingsRead = new HashSet<>();

    /** The last reading of the catalog, with the beat just before it. */
    private record Reading(Beat beat, long nextNanos) {}

    private record Beat(String snapshot, String parsed, long configuredMicros, String run) {}

    public ChangePoller(Server server) {
        this(server, System::nanoTime);
    }

    public ChangePoller(Server server, LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.server = server;
    }

    /**
     * Adds a part to the question.
     *
     * @param glance a query for one text that changes with the rows that the looks read, if any can change without new orders
     */
    public Listener listen(Subjects subjects, @Nullable String glance, Runnable changed) {
        Listener listener = new Listener(subjects, glance, changed);
        listeners.add(listener);
        return listener;
    }

    boolean hasListeners() {
        return !listeners.isEmpty();
    }

    /** How far apart its beats are from now on. */
    void beatsComeEvery(Duration time) {
        interval = time;
    }

    /** Has the listeners hear again of a change that they have yet to take, with no question. */
    void remind() {
        listeners.forEach(Listener::tell);
    }

    /** Begins the next question, unless the last is unanswered. */
    public void beat(Executor threads) {
        List<Listener> all = List.copyOf(listeners);
        if (all.isEmpty()) {
            return;
        }
        if (asking.compareAndSet(false, true)) {
            threads.execute(() -> askAndTell(all));
        } else {
            // Writers may come to depend on how soon a migration's own look finds its store silent.
            listeners.stream().filter(each -> each.glance != null).forEach(each -> each.stirred.set(true));
            listeners.forEach(Listener::tell);
        }
    }

    private void askAndTell(List<Listener> all) {
        long began = clockNanos.getAsLong();
        try (Session session = server.brief()) {
            ask(session, all);
        } catch (StoreException e) {
            boolean silent = clockNanos.getAsLong() - began > SILENCE.toNanos();
            for (Listener each : all) {
                each.silence.set(silent && each.glance == null ? e : null);
                each.catalog = null;
                each.stirred.set(true);
            }
        } finally {
            asking.set(false);
        }
        all.forEach(Listener::tell);
    }

    private void ask(Session session, List<Listener> all) {
        List<Subjects> subjects = all.stream().map(each -> each.subjects).toList();
        if (!subjects.equals(asked)) {
            asked = subjects;
            parameters = Subjects.parameters(subjects);
            question = new SqlTemplate()
                    .with("relations", Subjects.relations(subjects))
                    .with("functions", Subjects.functionsOf(subjects))
                    .with("run", ConfirmedReads.RUN)
                    .render("jdbc/pulse#server");
        }
        Beat beat = session.query(question, this::hear).getFirst();
        // Each session gives the time at which it took in the settings itself.
        if (!beat.run().equals(last.run()) || beat.configuredMicros() > configuredMicros) {
            configuredMicros = beat.configuredMicros();
            all.forEach(each -> each.catalog = null);
        }
        boolean anew = all.stream().anyMatch(each -> each.catalog == null);
        if (anew || isReadingDue(beat)) {
            long began = clockNanos.getAsLong();
            Map<String, Long> sums = catalog(session);
            all.forEach(each -> each.noteCatalog(sums));
            if (anew || parsingsRead.size() >= MOST_PARSINGS) {
                parsingsRead.clear();
            }
            parsingsRead.add(beat.parsed());
            reading = new Reading(
                    beat,
                    began
                            + Math.max(
                                    interval.toNanos() * BEATS_BETWEEN_READINGS,
                                    (clockNanos.getAsLong() - began) * RESTS_FOR_A_READING));
        }
        if (++beats % BEATS_BETWEEN_GLANCES == 0 || anew || !beat.snapshot().equals(last.snapshot())) {
            // The links of one move ask the same.
            Map<String, List<String>> answers = new HashMap<>();
            all.forEach(
                    each -> each.takeGlance(glance -> answers.computeIfAbsent(glance, session::textsWithoutWaiting)));
        }
        last = beat;
    }

    private Beat hear(ResultSet row) throws SQLException {
        server.standbys()
                .confirmedReads()
                .follow(server, new ConfirmedReads.Horizon(row.getString(5), row.getLong(6)), row.getBoolean(7));
        return new Beat(row.getString(1), row.getString(2), row.getLong(3), row.getString(4));
    }

    private boolean isReadingDue(Beat beat) {
        return !beat.snapshot().equals(reading.beat().snapshot())
                && (!parsingsRead.contains(beat.parsed()) || clockNanos.getAsLong() - reading.nextNanos() >= 0);
    }

    private Map<String, Long> catalog(Session session) {
        Map<String, Long> sums = new HashMap<>();
        session.query(CATALOG, row -> Map.entry(row.getString(1), row.getLong(2)), parameters)
                .forEach(sum -> sums.put(sum.getKey(), sum.getValue()));
        return sums;
    }

    private static String catalogQuery() {
        SqlTemplate template = new SqlTemplate()
                .with("rolesMatter", true)
                .with("withColumns", "(SELECT with_columns FROM given)::oid[]");
        for (String ids : List.of("top", "objects", "tables", "others", "feeds")) {
            template = template.with(ids, "(SELECT " + ids + " FROM given)::oid[]");
        }
        for (String names : List.of("words", "schemas")) {
            template = template.with(names, "(SELECT " + names + " FROM given)::name[]");
        }
        return template.with("catalogRows", template.render("jdbc/pulse#catalog_rows"))
                .render("jdbc/pulse#catalog");
    }

    /** One dataset's, link's or index's part in the question. Its first answer counts as a change. */
    public final class Listener implements AutoCloseable {
        private final Subjects subjects;
        private final List<String> names;
        private final @Nullable String glance;
        private final Runnable changed;
        private final AtomicBoolean stirred = new AtomicBoolean();
        private final AtomicReference<@Nullable StoreException> silence = new AtomicReference<>();
        private @Nullable Long catalog;
        private List<String> glanced = List.of();

        private Listener(Subjects subjects, @Nullable String glance, Runnable changed) {
            this.subjects = subjects;
            this.names = subjects.names();
            this.glance = glance;
            this.changed = changed;
        }

        public Subjects subjects() {
            return subjects;
        }

        public boolean takeChange() {
            StoreException failure = silence.getAndSet(null);
            if (failure != null) {
                throw failure;
            }
            return stirred.getAndSet(false);
        }

        private void noteCatalog(Map<String, Long> sums) {
            long sum = 0;
            for (String name : names) {
                sum = 31 * sum + sums.getOrDefault(name, 0L);
            }
            if (catalog == null || catalog != sum) {
                stirred.set(true);
            }
            catalog = sum;
        }

        /** A step may have locked or dropped the tables, and the others must not wait for that. */
        private void takeGlance(Function<String, List<String>> ask) {
            if (glance == null) {
                return;
            }
            List<String> before = glanced;
            try {
                glanced = ask.apply(glance);
            } catch (StoreException e) {
                if (e.kind() == StoreException.Kind.LOST || e.kind() == StoreException.Kind.UNREACHABLE) {
                    throw e;
                }
                glanced = List.of();
            }
            if (glanced.isEmpty() || !glanced.equals(before)) {
                stirred.set(true);
            }
        }

        private void tell() {
            if (stirred.get()) {
                changed.run();
            }
        }

        @Override
        public void close() {
            listeners.remove(this);
        }
    }
}
