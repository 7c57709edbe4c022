package dev.switchback.lab.load;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.check.WalletChecker;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.history.WalletCall;
import dev.switchback.lab.history.WalletCall.Outcome;
import dev.switchback.lab.history.WalletCall.Wallet;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Plain JDBC on the routers' SQL port. Each write pays one ticket into two wallets, and each read looks at two. */
public final class WalletLoad extends Traffic {
    public static final String DATASET = "wallets";
    public static final String FIRST_STORE = "north";
    public static final String SECOND_STORE = "south";

    private static final int WALLETS = 64;
    private static final int CONNECTIONS = 12;
    private static final int MILLIS_FOR_A_CONNECTION = 2000;

    /** Longer than the port waits for a store, so that its own answers are heard. */
    private static final String SECONDS_FOR_A_REPLY = "25";

    private static final String PAY = Resources.sql("wallets-pay");
    private static final String READ = Resources.sql("wallets-read");

    private enum Form {
        AUTO_COMMIT,
        BLOCK,
        AFTER_A_SAVEPOINT,
        ROLLED_BACK,
        REPEATABLE_READ,
        SERIALIZABLE
    }

    private final FleetInfo fleet;
    private final HikariDataSource pool;
    private final SplittableRandom random;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<WalletCall> calls = new ConcurrentLinkedQueue<>();
    private final Queue<WalletCall> readings = new ConcurrentLinkedQueue<>();
    private int requests;

    private WalletLoad(FleetInfo fleet, long seed) {
        this.fleet = fleet;
        random = new SplittableRandom(seed);
        pool = DirectShards.onPort(fleet, DATASET, 1).pool(0, CONNECTIONS);
        pool.setConnectionTimeout(MILLIS_FOR_A_CONNECTION);
        pool.setInitializationFailTimeout(-1);
        pool.addDataSourceProperty("loadBalanceHosts", "true");
        pool.addDataSourceProperty("socketTimeout", SECONDS_FOR_A_REPLY);
    }

    /** Makes the tables, and gives the text of their dataset's file. */
    public static String createTables(FleetInfo fleet, boolean asGroup) {
        DirectShards.of(fleet, FIRST_STORE)
                .execute(Resources.sql("wallets-schema").formatted(WALLETS));
        return Resources.lab(asGroup ? "wallets-group.yaml" : "wallets-dataset.yaml");
    }

    /** Paused. */
    public static WalletLoad start(FleetInfo fleet, long seed) {
        WalletLoad load = new WalletLoad(fleet, seed);
        load.startSending(0);
        return load;
    }

    @Override
    public void checkpoint(Layouts layouts) {
        checkpoint(layouts, () -> Long.MAX_VALUE);
    }

    @Override
    public void checkpoint(Layouts layouts, LongSupplier owedUntil) {
        if (layouts != Layouts.NEW) {
            readings.add(readStore(FIRST_STORE, owedUntil));
        }
        if (layouts != Layouts.OLD) {
            readings.add(readStore(SECOND_STORE, owedUntil));
        }
    }

    @Override
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        checkpoint(layouts);
        WalletCall last = readStore(layouts == Layouts.NEW ? SECOND_STORE : FIRST_STORE, () -> Long.MAX_VALUE);
        return WalletChecker.check(calls(), List.copyOf(readings), last);
    }

    @Override
    public Figures figures(Predicate<String> steps) {
        List<Exchange> timed = calls.stream().map(WalletCall::asExchange).toList();
        return Figures.of(timed, timeline.spans(steps, System.nanoTime()), 1);
    }

    /** The transactions that have ended so far. */
    public List<WalletCall> calls() {
        return List.copyOf(calls);
    }

    @Override
    public void close() {
        stopSending();
        pool.close();
        threads.close();
    }

    @Override
    void sendNext(long due) {
        int ticket = ++requests % 2 == 0 ? 0 : requests;
        // In ascending order, so that no two writers wait for each other. Low ids are the busier.
        long first = 1L + random.nextInt(1 + random.nextInt(WALLETS - 1));
        List<Long> wallets = List.of(first, random.nextLong(first + 1, Math.min(first + 4, WALLETS + 1)));
        Form form = List.of(Form.values()).get(random.nextInt(Form.values().length));
        threads.execute(() -> {
            WalletCall call = call(ticket, wallets, form, due);
            calls.add(call);
            ended(call.isAcknowledgedWrite());
        });
    }

    private WalletCall call(int ticket, List<Long> wallets, Form form, long due) {
        String writes = ticket == 0
                ? ""
                : wallets.stream().map(id -> PAY.formatted(id, ticket)).collect(Collectors.joining());
        String sql = writes + READ.formatted("id IN (" + wallets.getFirst() + ", " + wallets.getLast() + ")");
        String how = form.name().toLowerCase(Locale.ROOT);
        long sent = System.nanoTime();
        Outcome outcome = Outcome.NO_EFFECT;
        List<Wallet> seen = List.of();
        try (Connection connection = pool.getConnection()) {
            connection.setAutoCommit(form == Form.AUTO_COMMIT);
            if (keepsItsSnapshot(form)) {
                DirectShards.execute(
                        connection,
                        "SET TRANSACTION ISOLATION LEVEL " + form.name().replace('_', ' '));
            }
            if (form == Form.AFTER_A_SAVEPOINT) {
                Savepoint before = connection.setSavepoint();
                DirectShards.execute(connection, sql);
                connection.rollback(before);
            }
            outcome = form == Form.AUTO_COMMIT ? Outcome.UNKNOWN : outcome;
            List<Wallet> found = read(connection, sql);
            if (ticket == 0) {
                // Rows are promised as soon as they are shown, whatever becomes of their transaction.
                seen = found;
                outcome = Outcome.ANSWERED;
            } else if (form != Form.ROLLED_BACK) {
                outcome = Outcome.UNKNOWN;
                if (form != Form.AUTO_COMMIT) {
                    connection.commit();
                }
                seen = found;
                outcome = Outcome.ANSWERED;
            }
        } catch (SQLException failure) {
            outcome = outcome == Outcome.UNKNOWN && hadNoEffect(failure) ? Outcome.NO_EFFECT : outcome;
            how += ", " + failure.getSQLState();
            noteFailure("SQLSTATE " + failure.getSQLState(), due);
        }
        return new WalletCall(ticket, wallets, how, sent, System.nanoTime(), outcome, seen);
    }

    private static boolean keepsItsSnapshot(Form form) {
        return form == Form.REPEATABLE_READ || form == Form.SERIALIZABLE;
    }

    /** The port's code for a lost store was 08006 until 0.8. The driver's own has a cause, and says only that the router was lost. */
    private static boolean hadNoEffect(SQLException failure) {
        return String.valueOf(failure.getSQLState()).matches("40...|23...|0A000|57P03|SB421")
                || ("57P01".equals(failure.getSQLState())
                        && String.valueOf(failure.getMessage()).contains("switchback: "))
                || ("08006".equals(failure.getSQLState()) && failure.getCause() == null);
    }

    private WalletCall readStore(String store, LongSupplier owedUntil) {
        long from = System.nanoTime();
        List<Wallet> seen = DirectShards.of(fleet, store)
                .inParallel(1, (connection, _, _) -> read(connection, READ.formatted("true")))
                .getFirst();
        long sent = Math.min(from, owedUntil.getAsLong());
        return new WalletCall(
                0, List.of(), store + " at " + timeline.current(), sent, System.nanoTime(), Outcome.ANSWERED, seen);
    }

    /** The query is the last of the statements. */
    private static List<Wallet> read(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (boolean hasRows = statement.execute(sql); !hasRows; ) {
                hasRows = statement.getMoreResults();
            }
            List<Wallet> wallets = new ArrayList<>();
            for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                wallets.add(new Wallet(
                        rows.getLong(1), List.of((Integer[]) rows.getArray(2).getArray()), rows.getBoolean(3)));
            }
            return wallets;
        }
    }
}
