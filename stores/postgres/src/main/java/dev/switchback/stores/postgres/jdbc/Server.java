package dev.switchback.stores.postgres.jdbc;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.SQLExceptionOverride;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.protocol.spec.ShardUrl;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.PortClaims;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.Names;
import java.net.SocketTimeoutException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.jdbcurlresolver.PgPassParser;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.slf4j.LoggerFactory;

/** The connections to one shard's database. Passwords come from the agent's pgpass file. */
public final class Server implements AutoCloseable {
    private static final String DEFAULT_PORT = "5432";
    private static final String LARGEST_REPLY = "15percent";
    static final int FOREGROUND_CONNECTIONS = 12;
    static final int READING_CONNECTIONS = 2;
    private static final int BACKGROUND_CONNECTIONS = 16;
    private static final int COURIER_CONNECTIONS = 8;
    private static final int PING_CONNECTIONS = 1;
    private static final int ROUTINE_WORK_AT_ONCE = 3;
    private static final Duration LONGEST_ROUTINE_TURN = Duration.ofSeconds(1);
    public static final int MOST_CONNECTIONS = FOREGROUND_CONNECTIONS
            + READING_CONNECTIONS
            + BACKGROUND_CONNECTIONS
            + COURIER_CONNECTIONS
            + PING_CONNECTIONS;
    private static final int WAITS_FOR_A_CONNECTION = 12;

    /** A pool logs in once at a time, which on a busy machine is slow. A look that gave up would call the server unreachable. */
    private static final int WAITS_IN_A_QUEUE = 48;

    private static final Duration WAIT_FOR_A_TURN = Duration.ofSeconds(3);

    // Separate pools, so that traffic and couriers keep the sessions that have their plans cached, and never wait for
    // the copy's.
    private final Pool foreground;
    private final Pool readers;
    private final Semaphore freeReaders;
    private final Pool courier;
    private final Pool background;
    private final @Nullable Pool pastThePooler;
    private final Pings pings;
    private final SilentSessions silentSessions;
    private final UnclaimedSessions unclaimedSessions;
    private final PortClaims routers;
    private final KeptLocks keptLocks;
    private final SharedCall<Object, List<String>> looksAtTransactions;
    private final LostCalls lostCalls;
    private final Scout scout;
    private final ReservedConnection reservedConnection;
    private final WorkQueue looks;
    private final WorkQueue steps;
    private final Connections connections;
    private final Standbys standbys;
    private final Warming warming;
    private final CodeSwapGate codeSwapGate;
    private final AtomicBoolean refusing;
    private final AtomicBoolean sslModeChosen;
    private final Map<Names, Server> byDataset;
    private final Map<Place, Server> byPlace;
    private final @Nullable Place place;

    /** The connections that have been seen to lead to {@link #place}, each with the settings that it then has. */
    private final Map<PGConnection, SessionSettings> confirmed = Collections.synchronizedMap(new WeakHashMap<>());

    public Server(String url) {
        this(url, _ -> PortBackends.NONE);
    }

    public Server(String url, PortClaims routers) {
        place = null;
        codeSwapGate = new CodeSwapGate();
        byPlace = new ConcurrentHashMap<>();
        connections = new Connections();
        standbys = new Standbys();
        looks = new WorkQueue(ROUTINE_WORK_AT_ONCE, LONGEST_ROUTINE_TURN);
        steps = new WorkQueue(ROUTINE_WORK_AT_ONCE, LONGEST_ROUTINE_TURN);
        warming = new Warming();
        refusing = new AtomicBoolean();
        sslModeChosen = new AtomicBoolean();
        byDataset = new ConcurrentHashMap<>();
        foreground = pool(url, FOREGROUND_CONNECTIONS, Duration.ofSeconds(20), Duration.ofMinutes(10));
        readers = pool(url, READING_CONNECTIONS, Duration.ofSeconds(20), Duration.ofMinutes(10));
        freeReaders = new Semaphore(READING_CONNECTIONS);
        courier = pool(url, COURIER_CONNECTIONS, Duration.ofSeconds(20), Duration.ofMinutes(10));
        background = pool(url, BACKGROUND_CONNECTIONS, Duration.ZERO, Duration.ofSeconds(30));
        ShardUrl direct = ShardUrl.parse(url).direct();
        pastThePooler = direct.equals(ShardUrl.parse(url))
                ? null
                : pool(direct, BACKGROUND_CONNECTIONS, Duration.ZERO, Duration.ofSeconds(30));
        pings = new Pings(pool(url, PING_CONNECTIONS, Duration.ofSeconds(10), Duration.ofMinutes(10)));
        unclaimedSessions = new UnclaimedSessions(this::briefUnconfirmed, routers);
        this.routers = routers;
        looksAtTransactions = new SharedCall<>(Duration.ofMillis(5), LONGEST_ROUTINE_TURN);
        keptLocks = new KeptLocks(this::apart, this::briefUnconfirmed);
        silentSessions = new SilentSessions(this::briefUnconfirmed, unclaimedSessions);
        reservedConnection = new ReservedConnection(courier);
        lostCalls = new LostCalls(pings::session, Duration.ofSeconds(1));
        scout = new Scout(foreground::connectionApart, connections);
    }

    private Server(Server whole, CodeSwapGate codeSwapGate, @Nullable Place place) {
        this.codeSwapGate = codeSwapGate;
        this.place = place;
        byPlace = whole.byPlace;
        foreground = whole.foreground;
        readers = whole.readers;
        freeReaders = whole.freeReaders;
        courier = whole.courier;
        background = whole.background;
        pastThePooler = whole.pastThePooler;
        pings = whole.pings;
        silentSessions = whole.silentSessions;
        unclaimedSessions = whole.unclaimedSessions;
        routers = whole.routers;
        keptLocks = whole.keptLocks;
        looksAtTransactions = whole.looksAtTransactions;
        lostCalls = whole.lostCalls;
        scout = whole.scout;
        reservedConnection = whole.reservedConnection;
        looks = whole.looks;
        steps = whole.steps;
        connections = whole.connections;
        standbys = whole.standbys;
        warming = whole.warming;
        refusing = whole.refusing;
        sslModeChosen = whole.sslModeChosen;
        byDataset = whole.byDataset;
    }

    /** The same connections, taken in this dataset's own {@link Turns}. */
    public Server of(Names dataset) {
        return place != null
                ? this
                : byDataset.computeIfAbsent(dataset, _ -> new Server(this, new CodeSwapGate(), null));
    }

    /** The dataset's connections, but only those that lead to no other shard's database. */
    public Server at(Place meant) {
        return byPlace.computeIfAbsent(meant, _ -> new Server(this, codeSwapGate(meant.names()), meant));
    }

    /** The statement by which a database that is being given the dataset says which shard it is. */
    public String mark() {
        return place == null ? "" : place.mark();
    }

    public Session foreground() {
        return borrow(foreground);
    }

    /** For reading these records, which a commit that the standbys lack holds up only if it wrote one of them. */
    public Session reading(List<Operation> gets) {
        return gets.stream().map(Operation::key).anyMatch(standbys::doubts) ? foreground() : reader();
    }

    /** As {@link #foreground}, for a query of our own tables. */
    public Session asking() {
        return standbys.isOwed() ? foreground() : reader();
    }

    /** After a step, each session that writes plans for tens of milliseconds. So reads do not add to their number. */
    private Session reader() {
        return freeReaders.tryAcquire() ? connect(readers, freeReaders::release) : borrowUnconfirmed(foreground);
    }

    /** For carrying a move's writes to the other store. */
    public Session courier() {
        return borrow(courier);
    }

    /** The same, for the calls that held transactions wait for. See {@link ReservedConnection}. */
    public Session awaitedCourier() {
        return standbys.isOwed() || !reservedConnection.isKept()
                ? courier()
                : reservedConnection
                        .enter(connection -> open(connection, false).afterBreak(connections::broke))
                        .orElseGet(this::courier);
    }

    public void keepFoothold() {
        reservedConnection.keep();
    }

    public void noteWritesOnTheirWay() {
        reservedConnection.noteNeeded();
    }

    public Session background() {
        return borrow(background);
    }

    /** A connection of its own, for a session that stays for as long as one of the application's does. */
    public Session apart() {
        requireSslMode(background);
        try {
            return lostCalls.watch(open(background.connectionApart(), true));
        } catch (SQLException e) {
            throw unreachable(e);
        }
    }

    /** See {@link KeptLocks}. */
    public void keepLocksOf(Server before, BooleanSupplier isGivenUp) {
        keptLocks.keepThoseOf(before.keptLocks, isGivenUp);
    }

    public PortClaims routers() {
        return routers;
    }

    /**
     * For statements that run in no transaction, and so would have the role's time limits behind a pooler. Only the routers need be
     * able to use the way past it.
     */
    public Session building() {
        if (pastThePooler != null && !standbys.isOwed()) {
            try {
                TlsSettings.requireChosen("the server", pastThePooler.config().getJdbcUrl());
                return lostCalls.watch(open(pastThePooler.connectionApart(), true));
            } catch (SQLException | ProblemException e) {
                LoggerFactory.getLogger(Server.class).info("indexes are built through the pooler: {}", e.getMessage());
            }
        }
        return background();
    }

    /** It waits for none of our other work, and is answered by a server that is too busy to log anyone in. */
    public void ping() {
        requireSslMode(background);
        pings.ping();
    }

    /** How its sessions connect. */
    public HikariConfig login() {
        return background.config();
    }

    /** For datasets with no migration. After a restart hundreds want a look at once, and most would give up waiting for a connection. */
    public WorkQueue routineLooks() {
        return looks;
    }

    /** Likewise, and apart from the looks, so that a readmit does not wait for all of those. */
    public WorkQueue routineSteps() {
        return steps;
    }

    public Standbys standbys() {
        return standbys;
    }

    /** The pool opens one only when all are busy, so this tells how many the traffic has needed lately. */
    public int openForegroundSessions() {
        return foreground.openConnections();
    }

    public Warming warming() {
        return warming;
    }

    public CodeSwapGate codeSwapGate(Names dataset) {
        return of(dataset).codeSwapGate;
    }

    /** For a quick question, which must not wait hours for TCP to miss a dead host. */
    public Session brief() {
        return promptly(background());
    }

    /** It shows no record, so it need not wait for a standby. */
    private Session briefUnconfirmed() {
        return promptly(borrowUnconfirmed(background));
    }

    private static Session promptly(Session session) {
        session.awaitRepliesFor(Duration.ofSeconds(10));
        return session;
    }

    private Session borrow(Pool pool) {
        if (standbys.isOwed()) {
            try (Session session = borrowUnconfirmed(pool)) {
                standbys.confirm(session);
            }
        }
        return borrowUnconfirmed(pool);
    }

    private Session borrowUnconfirmed(Pool pool) {
        // No request waits for background work.
        if (pool.equals(background)) {
            return lostCalls.watch(connect(pool));
        }
        Object dataset = place == null ? this : Objects.requireNonNull(byDataset.get(place.names()));
        if (!pool.takeTurn(dataset, WAIT_FOR_A_TURN)) {
            throw unreachable(new SQLException("all of the dataset's connections to the server are busy"));
        }
        Session session = connect(pool, () -> pool.endTurn(dataset));
        return session.toStandAside(() -> pool.setAside(dataset, session));
    }

    private Session connect(Pool pool, Runnable giveBack) {
        try {
            return connect(pool).afterClose(giveBack);
        } catch (RuntimeException e) {
            giveBack.run();
            throw e;
        }
    }

    private Session connect(Pool pool) {
        requireSslMode(pool);
        for (int waits = 1; ; waits++) {
            if (refusing.get()) {
                knock(pool);
            }
            try {
                return open(pool.connection(), pool.equals(background)).afterBreak(connections::broke);
            } catch (StoreException e) {
                // The pool has dropped the dead connection, and may have a live one, or make one.
                if (!wasClosedByServer(e) || waits >= WAITS_FOR_A_CONNECTION) {
                    throw e;
                }
            } catch (SQLException e) {
                Throwable reason = Objects.requireNonNullElse(e.getCause(), e);
                // A pool that is merely busy gives no cause.
                refusing.set(reason instanceof PSQLException failed && isNoServer(failed));
                if (e.getCause() != null) {
                    connections.broke();
                }
                boolean isQueueing = e.getCause() == null && pool.equals(background);
                if (waits >= (isQueueing ? WAITS_IN_A_QUEUE : WAITS_FOR_A_CONNECTION)) {
                    throw unreachable(reason);
                }
            }
        }
    }

    /** Not a silence, which each further connection would take as long to show. */
    private static boolean wasClosedByServer(StoreException opening) {
        return opening.getCause() instanceof StoreException asked
                && asked.kind() == StoreException.Kind.LOST
                && asked.getCause() instanceof SQLException broke
                && !(broke.getCause() instanceof SocketTimeoutException);
    }

    /** Refused, unanswered, or with no primary among the URL's hosts. */
    private static boolean isNoServer(SQLException failure) {
        return PSQLState.CONNECTION_UNABLE_TO_CONNECT.getState().equals(failure.getSQLState());
    }

    private Session open(Connection connection, boolean inBackground) throws SQLException {
        try {
            SessionSettings settings = SessionSettings.of(connection);
            Session session = new Session(connection, settings, standbys);
            connections.opened(connection, session);
            silentSessions.watch();
            scout.watch();
            return place == null
                    ? session
                    : new Session(connection, confirm(place, connection, settings, inBackground), standbys);
        } catch (StoreException | SQLException e) {
            connections.broke();
            try (connection) {
                throw e instanceof StoreException known && known.code().equals(StoreException.WRONG_SHARD)
                        ? known
                        : unreachable(e);
            }
        }
    }

    /**
     * A connection of our own is asked once. A pooler may lead elsewhere at any time, so there each transaction begins by
     * asking. Background work may drop the mark, and asks before each session instead.
     */
    private SessionSettings confirm(Place meant, Connection connection, SessionSettings settings, boolean inBackground)
            throws SQLException {
        PGConnection driver = connection.unwrap(PGConnection.class);
        SessionSettings known = confirmed.get(driver);
        if (known != null) {
            return known;
        }
        Session session = new Session(connection, settings, standbys);
        if (!session.promptly(() -> meant.confirm(session)) || (inBackground && settings.isPooled())) {
            return settings;
        }
        return confirmed.computeIfAbsent(driver, _ -> settings.requiring(meant.requirement()));
    }

    /** A pool would keep its callers waiting for a server that is down, and back off for seconds past its return. */
    private void knock(Pool pool) {
        try (var _ = pool.connectionApart()) {
            refusing.set(false);
        } catch (SQLException e) {
            if (isNoServer(e)) {
                connections.unanswered();
            }
            throw unreachable(e);
        }
    }

    static StoreException unreachable(Throwable reason) {
        String why = Objects.requireNonNullElse(
                reason.getMessage(),
                "no connection was made (" + reason.getClass().getSimpleName() + ")");
        return new StoreException(StoreException.Kind.UNREACHABLE, "store_unreachable", why, reason);
    }

    /** A store that an earlier release took into use may name none. The answer is kept once it is yes, since it asks the DNS. */
    private void requireSslMode(Pool pool) {
        if (!sslModeChosen.get()) {
            try {
                TlsSettings.requireChosen("the server", pool.config().getJdbcUrl());
            } catch (ProblemException e) {
                throw new StoreException(
                        StoreException.Kind.UNREACHABLE,
                        "store_unreachable",
                        e.problem().blockers().getFirst().toString(),
                        e);
            }
            sslModeChosen.set(true);
        }
    }

    /** For a store that is about to come into use, so that all of its shards are named before any is changed. */
    public static void requireSslMode(StoreSpec store) {
        for (int shard = 0; shard < store.shards().size(); shard++) {
            TlsSettings.requireChosen(
                    store.shardName(shard),
                    jdbcUrl(ShardUrl.parse(store.shards().get(shard))));
        }
    }

    private static String jdbcUrl(ShardUrl parts) {
        return TlsSettings.added(
                "jdbc:postgresql://" + parts.hosts() + (parts.path().isEmpty() ? "/" : parts.path())
                        + (parts.query() == null ? "" : "?" + parts.query()),
                System.getenv());
    }

    private static Pool pool(String url, int size, Duration replyTimeout, Duration idleTimeout) {
        return pool(ShardUrl.parse(url), size, replyTimeout, idleTimeout);
    }

    private static Pool pool(ShardUrl parts, int size, Duration replyTimeout, Duration idleTimeout) {
        HikariConfig config = new HikariConfig();
        config.setJdbcUrl(jdbcUrl(parts));
        if (parts.user() != null) {
            config.setUsername(ShardUrl.decoded(parts.user()));
        }
        config.addDataSourceProperty("ApplicationName", "switchback");
        config.addDataSourceProperty("socketTimeout", Long.toString(replyTimeout.toSeconds()));
        List<String> hosts = List.of(parts.hosts().split(","));
        config.addDataSourceProperty("loginTimeout", Integer.toString(3 * hosts.size()));
        if (hosts.size() > 1) {
            findPrimary(config, hosts, parts.path().replaceFirst("/", ""));
        }
        // The last guard of the heap, for one record that SQL has made huge. The call fails, and the agent lives.
        config.addDataSourceProperty("maxResultBuffer", LARGEST_REPLY);
        config.addDataSourceProperty("binaryTransferEnable", BinaryArray.OID_OF_UNKNOWN);
        config.addDataSourceProperty("tcpKeepAlive", "true");
        config.addDataSourceProperty("logServerErrorDetail", "false");
        // Until SessionSettings knows that no pooler is in between.
        config.addDataSourceProperty("prepareThreshold", "0");
        config.setExceptionOverride(new AfterLastingError());
        config.setMaximumPoolSize(size);
        config.setMinimumIdle(0);
        config.setIdleTimeout(idleTimeout.toMillis());
        config.setConnectionTimeout(250);
        config.setValidationTimeout(1_000);
        config.setInitializationFailTimeout(-1);
        return new Pool(config);
    }

    private static void findPrimary(HikariConfig config, List<String> hosts, String database) {
        config.addDataSourceProperty("targetServerType", "primary");
        // So that a search with no primary to find ends soon, though a host has vanished.
        config.addDataSourceProperty("connectTimeout", "2");
        config.addDataSourceProperty("sslResponseTimeout", "2000");
        // The driver would look for all of the hosts as one name in the password file.
        String user = Objects.requireNonNullElse(config.getUsername(), System.getProperty("user.name"));
        hosts.stream()
                .map(host -> host.split(":(?=\\d+$)"))
                .map(host -> PgPassParser.getPassword(
                        host[0],
                        host.length > 1 ? host[1] : DEFAULT_PORT,
                        URLDecoder.decode(database, StandardCharsets.UTF_8),
                        user))
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(password -> config.addDataSourceProperty("password", password));
    }

    /**
     * A statement that was prepared while one of its functions was replaced fails for as long as its session lasts. So may any on a
     * standby, while the address has moved on to the primary.
     */
    private static final class AfterLastingError implements SQLExceptionOverride {
        @java.lang.Override
        public SQLExceptionOverride.Override adjudicate(SQLException error) {
            return "XX000".equals(error.getSQLState()) || Errors.isOfStandby(error)
                    ? SQLExceptionOverride.Override.MUST_EVICT
                    : SQLExceptionOverride.Override.CONTINUE_EVICT;
        }
    }

    /** As {@link LockHolder#transaction} names them. All of a server's links may wait for the same ones, and each look holds up its sessions. */
    public List<String> runningTransactions() {
        return looksAtTransactions.ask(Server.class, () -> {
            try (Session session = brief()) {
                return session.texts("SELECT DISTINCT virtualtransaction FROM pg_locks");
            }
        });
    }

    /** To be called again and again, for as long as a step waits for these. */
    public void noteAwaited(List<LockHolder> holders) {
        unclaimedSessions.noteAwaited(
                holders.stream().map(LockHolder::transaction).toList());
    }

    @Override
    public void close() {
        keptLocks.close();
        silentSessions.close();
        lostCalls.close();
        scout.close();
        foreground.close();
        readers.close();
        courier.close();
        background.close();
        if (pastThePooler != null) {
            pastThePooler.close();
        }
        pings.close();
    }
}
