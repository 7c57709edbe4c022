package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.RowChecker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Single statements through the routers' SQL ports, on one session for each link of a move. They set and read the
 * salaries of {@link Employees.Shape#FLAT} employees that {@link Load} leaves alone.
 */
public final class PortLoad extends Traffic {
    private static final String WRITE = "UPDATE employees SET salary = ? WHERE id = ? RETURNING salary";
    private static final String READ = "SELECT salary FROM employees WHERE id = ?";
    private static final int FIRST_SALARY = 1;

    private final FleetInfo fleet;
    private final String newStore;
    private final int rows;
    private final Zipf keys;
    private final SplittableRandom random;
    private final List<Session> sessions;
    private final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
    private final List<Snapshot> snapshots = new CopyOnWriteArrayList<>();
    private int requests = FIRST_SALARY;

    private PortLoad(FleetInfo fleet, String newStore, int rows, long seed) {
        this.fleet = fleet;
        this.newStore = newStore;
        this.rows = rows;
        keys = new Zipf(rows, seed);
        random = new SplittableRandom(seed);
        int links = DirectShards.links(fleet, newStore);
        sessions = IntStream.range(0, links)
                .mapToObj(link -> {
                    List<String> port =
                            List.of(fleet.sql().get(link % fleet.sql().size()));
                    return new Session(DirectShards.onPort(fleet, port, "employees", links), link);
                })
                .toList();
    }

    /** Adds its employees to the table, which is best not yet adopted. */
    public static void addRows(DirectShards shards, int rows) {
        shards.inParallel(
                1,
                (connection, shard, _) -> DirectShards.execute(
                        connection, Resources.sql("port-rows").formatted(idOf(1), idOf(rows), shards.count(), shard)));
    }

    public static PortLoad paused(FleetInfo fleet, String newStore, int rows, long seed) {
        PortLoad load = new PortLoad(fleet, newStore, rows, seed);
        load.startSending(0);
        return load;
    }

    @Override
    public void checkpoint(Layouts layouts) {
        if (layouts != Layouts.NEW) {
            snapshots.add(read(DirectShards.MAIN));
        }
        if (layouts != Layouts.OLD) {
            snapshots.add(read(newStore));
        }
    }

    @Override
    public void checkpoint(Layouts store, LongSupplier owedUntil) {
        Snapshot read = read(store == Layouts.OLD ? DirectShards.MAIN : newStore);
        snapshots.add(read.owedUntil(owedUntil.getAsLong()));
    }

    @Override
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        checkpoint(layouts);
        return RowChecker.check(
                _ -> contentOf(FIRST_SALARY),
                rows,
                exchanges.stream().map(this::asItTurnedOut).toList(),
                snapshots);
    }

    /** A write whose outcome its client never heard counts from when its salary was first seen, if it ever was. */
    private Exchange asItTurnedOut(Exchange write) {
        if (!write.inDoubt()) {
            return write;
        }
        OptionalLong seenBy = LongStream.concat(
                        exchanges.stream()
                                .filter(other -> other.key() == write.key() && other.seen() == write.written())
                                .mapToLong(Exchange::done),
                        snapshots.stream()
                                .filter(snapshot -> snapshot.content(write.key()) == write.written())
                                .mapToLong(Snapshot::to))
                .min();
        return seenBy.isEmpty()
                ? write
                : new Exchange(
                        write.kind(),
                        write.key(),
                        write.condition(),
                        write.written(),
                        write.scheduled(),
                        write.sent(),
                        seenBy.getAsLong(),
                        200,
                        write.version(),
                        write.written(),
                        0,
                        null);
    }

    @Override
    public Figures figures(Predicate<String> steps) {
        return Figures.of(exchanges, timeline.spans(steps, System.nanoTime()), 1);
    }

    @Override
    public void close() {
        stopSending();
        for (Session session : sessions) {
            session.thread.execute(session::hangUp);
            session.thread.shutdown();
        }
    }

    @Override
    void sendNext(long due) {
        int key = keys.next(random);
        int salary = ++requests;
        Kind kind = salary % 2 == 0 ? Kind.PATCH : Kind.GET;
        Session session = sessions.get((int) (idOf(key) % sessions.size()));
        session.thread.execute(() -> {
            Exchange exchange = session.send(kind, key, salary, due);
            exchanges.add(exchange);
            ended(exchange.acknowledgedWrite());
        });
    }

    private Snapshot read(String store) {
        long from = System.nanoTime();
        long[] contents = new long[rows + 1];
        DirectShards.of(fleet, store).inParallel(1, (connection, _, _) -> {
            try (Statement statement = connection.createStatement();
                    ResultSet row = statement.executeQuery("SELECT id, salary FROM employees WHERE id >= " + idOf(1))) {
                while (row.next()) {
                    contents[(int) (row.getLong(1) - idOf(0))] = contentOf(row.getInt(2));
                }
            }
            return contents;
        });
        return new Snapshot(
                timeline.current() + ", in " + store, 0, 1, true, from, System.nanoTime(), contents, new ArrayList<>());
    }

    private static long idOf(int key) {
        return (long) QuillmarkTables.FIRST_FREE_ID + key;
    }

    private static long contentOf(int salary) {
        return Content.Part.REST.holding(salary);
    }

    /** It connects again after any failure, as a pool would. */
    private final class Session {
        private final ExecutorService thread = Executors.newSingleThreadExecutor();
        private final DirectShards parts;
        private final int part;
        private @Nullable Connection connection;

        Session(DirectShards parts, int part) {
            this.parts = parts;
            this.part = part;
        }

        Exchange send(Kind kind, int key, int salary, long due) {
            boolean writes = kind != Kind.GET;
            long seen = Content.ABSENT;
            int status = 404;
            long sent = System.nanoTime();
            try (PreparedStatement statement = connected().prepareStatement(writes ? WRITE : READ)) {
                if (writes) {
                    statement.setInt(1, salary);
                }
                statement.setLong(writes ? 2 : 1, idOf(key));
                try (ResultSet row = statement.executeQuery()) {
                    if (row.next()) {
                        seen = contentOf(row.getInt(1));
                        status = 200;
                    }
                }
            } catch (SQLException e) {
                noteFailure("SQLSTATE " + e.getSQLState(), due);
                status = String.valueOf(e.getSQLState()).startsWith("08") ? 504 : 503;
                hangUp();
            }
            return new Exchange(
                    kind,
                    key,
                    Exchange.ALWAYS,
                    writes ? contentOf(salary) : Content.ABSENT,
                    due,
                    sent,
                    System.nanoTime(),
                    status,
                    // A key has one session, so its writes come in the order of their salaries.
                    salary,
                    seen,
                    0,
                    null);
        }

        private Connection connected() throws SQLException {
            if (connection == null) {
                connection = parts.connect(part);
            }
            return connection;
        }

        void hangUp() {
            try (Connection _ = connection) {
                connection = null;
            } catch (SQLException _) {
                // It is given up either way.
            }
        }
    }
}
