package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.StoreException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PGobject;

/** One connection, with failures as {@link StoreException}s. */
public final class Session implements AutoCloseable {
    /** Behind a pooler these run under the role's defaults. */
    private static final Pattern NEVER_IN_A_TRANSACTION =
            Pattern.compile("\\s*(VACUUM|(CREATE|CREATE UNIQUE|DROP|REINDEX) INDEX CONCURRENTLY)\\b");

    /** A query of more characters takes milliseconds to plan, so the server keeps it from its first run. */
    private static final int DEAR_TO_PLAN = 1_000;

    private final Connection connection;
    private final SessionSettings settings;
    private final Standbys standbys;
    private final OtherMoves otherMoves = new OtherMoves();
    private ConfirmedReads.@Nullable Seen seen;
    private @Nullable Envelope envelope;
    private String condition = "";
    private List<?> parametersOfCondition = List.of();
    private boolean began;
    private boolean watchesRoom;
    private boolean keepsItsPlace;
    private @Nullable LostCalls watcher;
    private Runnable afterClose = () -> {};
    private Runnable standAside = () -> {};
    private Runnable afterBreak = () -> {};

    public Session(Connection connection, SessionSettings settings) {
        this(connection, settings, new Standbys());
    }

    Session(Connection connection, SessionSettings settings, Standbys standbys) {
        this.standbys = standbys;
        this.settings = settings;
        this.connection = connection;
    }

    /** Reads one row of a result. */
    public interface Row<T> {
        T read(ResultSet row) throws SQLException;
    }

    /** Begins a transaction, which {@link #close} rolls back unless {@link #commit} came first. */
    public Session begin(String mode) {
        return open(opening(mode));
    }

    /** Begins a transaction that sees these tables in one snapshot. It locks them first, for the reason in rewrites.sql. */
    public Session beginSnapshot(String access, List<String> tables) {
        List<String> existing = tables.stream().filter(this::hasRelation).toList();
        return open("BEGIN ISOLATION LEVEL REPEATABLE READ " + access + "; SET LOCAL lock_timeout = '2s';\n"
                + (existing.isEmpty() ? "" : "LOCK TABLE " + String.join(", ", existing) + " IN ACCESS SHARE MODE;\n")
                + settings.eachTransaction());
    }

    /** Commits and begins anew in one round trip, and so in the same server session behind a pooler too. */
    public void renew(String lastStatements, String firstStatements) {
        open(lastStatements + ";\nCOMMIT AND CHAIN;\n" + firstStatements + ";\n" + settings.eachTransaction());
    }

    private Session open(String opening) {
        began = true;
        // The timeout frees the locks of an agent that is paused or cut off in the middle.
        execute(opening + "SET LOCAL idle_in_transaction_session_timeout = '3s'; SET LOCAL lock_timeout = '2s'");
        return this;
    }

    /** Sends the last statements with the commit, so that the locks they take are held for no round trip. */
    public void commit(String lastStatements) {
        // A plan's SQL may have hidden the warning that Standbys looks for.
        execute(lastStatements + "\nSET LOCAL client_min_messages = warning; COMMIT");
        began = false;
    }

    /**
     * What goes around one query, in its round trip and in a transaction that stays open.
     *
     * @param first one query
     * @param last statements that end with a query of one row
     */
    public record Envelope(String first, List<?> parametersOfFirst, String last, Row<?> readerOfLast) {}

    /**
     * A parameter that may be null, for a query in an {@link Envelope}. The driver has the server describe a statement with a
     * parameter of no type, and from then on takes a round trip of its own before it.
     */
    public static Object typed(@Nullable Object value, String type) {
        if (value != null) {
            return value;
        }
        PGobject absent = new PGobject();
        absent.setType(type);
        return absent;
    }

    /** The next {@link #query} begins a transaction, as {@link #begin} does, and goes out in this. */
    public void enclose(Envelope next) {
        envelope = next;
    }

    /** The next {@link #query} goes out behind this one, and is not run if this one fails. */
    public void require(String query, Object... parameters) {
        parametersOfCondition = List.of(parameters);
        condition = query + ";\n";
    }

    /** For statements that end the transaction in their own way. */
    public void endWith(String statements) {
        execute(statements);
        began = false;
    }

    /** Sends a last statement, and gives up the connection unless that has succeeded in this time. Its outcome is nobody's concern. */
    public void leaveRunning(String statement, Duration patience) {
        try {
            awaitRepliesFor(patience);
            execute(statement);
        } catch (StoreException _) {
            // Closing the session rolls back whatever is left.
        }
    }

    /** Gives up the connection if a reply takes longer. The pool undoes this when the session ends. */
    public void awaitRepliesFor(Duration limit) {
        try {
            connection.setNetworkTimeout(Runnable::run, Math.toIntExact(limit.toMillis()));
        } catch (SQLException e) {
            throw Errors.translate(e);
        }
    }

    /** For the first questions to a connection, which must not wait hours for TCP to miss a dead host. */
    <T> T promptly(Supplier<T> questions) throws SQLException {
        int usualLimit = connection.getNetworkTimeout();
        awaitRepliesFor(Duration.ofSeconds(10));
        T answer = questions.get();
        awaitRepliesFor(Duration.ofMillis(usualLimit));
        return answer;
    }

    /** For a write that has committed. See {@link OtherMoves}. */
    public void awaitOtherMoves() {
        otherMoves.await(this);
    }

    /** What our functions have read in this session, if the server has synchronous standbys. A call that failed counts too. */
    public Optional<ConfirmedReads.Seen> seen() {
        return Optional.ofNullable(seen);
    }

    /** A write has been committed, so the standbys have all that was read before it. */
    public void noteCommitWaited() {
        seen = null;
    }

    public boolean isPooled() {
        return settings.isPooled();
    }

    public void execute(String statements) {
        run(statements, text -> {
            try (Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                return send(statement, () -> statement.execute(text));
            }
        });
    }

    /** For SQL that may hold a user's question marks or braces, which the driver must leave alone. */
    public <T> List<T> plainQuery(String sql, Row<T> reader) {
        return run(sql, text -> {
            try (Statement statement = connection.createStatement()) {
                statement.setEscapeProcessing(false);
                send(statement, () -> statement.execute(text));
                return readAll(resultOf(sql, statement), reader);
            }
        });
    }

    public <T> List<T> query(String sql, Row<T> reader, @Nullable Object... parameters) {
        Envelope around = envelope;
        envelope = null;
        String first = condition;
        List<@Nullable Object> all = new ArrayList<>(parametersOfCondition);
        all.addAll(around == null ? List.of() : around.parametersOfFirst());
        all.addAll(Arrays.asList(parameters));
        condition = "";
        parametersOfCondition = List.of();
        if (around == null) {
            return query(first + sql, all.toArray(), statement -> {
                if (!first.isEmpty()) {
                    statement.getMoreResults();
                }
                return readAll(resultOf(sql, statement), reader);
            });
        }
        began = true;
        String enclosed = opening("") + first + around.first() + ";\n" + sql + ";\n" + around.last();
        return query(enclosed, all.toArray(), statement -> {
            List<ResultSet> results = new ArrayList<>();
            while (statement.getMoreResults(Statement.KEEP_CURRENT_RESULT) || statement.getUpdateCount() >= 0) {
                Optional.ofNullable(statement.getResultSet()).ifPresent(results::add);
            }
            readAll(results.removeLast(), around.readerOfLast());
            return readAll(results.getLast(), reader);
        });
    }

    private interface Reading<T> {
        T from(Statement executed) throws SQLException;
    }

    private <T> T query(String sql, @Nullable Object[] parameters, Reading<T> reading) {
        return run(sql, text -> {
            try (PreparedStatement statement = connection.prepareStatement(text)) {
                PGStatement driver = statement.unwrap(PGStatement.class);
                if (text.length() > DEAR_TO_PLAN && driver.getPrepareThreshold() > 0) {
                    driver.setPrepareThreshold(1);
                }
                for (int i = 0; i < parameters.length; i++) {
                    statement.setObject(i + 1, parameters[i]);
                    if (parameters[i] instanceof BinaryArray) {
                        statement.unwrap(PGStatement.class).setPrepareThreshold(0);
                    }
                }
                send(statement, statement::execute);
                return reading.from(statement);
            }
        });
    }

    /** For a query whose first parameter is that of {@link ReplyLimit#ifThereIsRoom}. */
    public <T> List<T> queryWithin(int allowedBytes, String sql, Row<T> reader, @Nullable Object... others) {
        @Nullable Object[] parameters = new Object[others.length + 1];
        parameters[0] = allowedBytes;
        System.arraycopy(others, 0, parameters, 1, others.length);
        watchesRoom = true;
        try {
            return query(sql, reader, parameters);
        } finally {
            watchesRoom = false;
        }
    }

    /** Fails as contended if a table is locked. */
    List<String> textsWithoutWaiting(String query) {
        String sql = "SELECT set_config('lock_timeout', '1ms', true);\n" + query;
        return run(sql, text -> {
            try (PreparedStatement statement = connection.prepareStatement(text)) {
                send(statement, statement::execute);
                statement.getMoreResults();
                return readAll(resultOf(sql, statement), row -> row.getString(1));
            }
        });
    }

    private interface Sending {
        boolean run() throws SQLException;
    }

    private boolean send(Statement statement, Sending sending) throws SQLException {
        try {
            boolean hasResult = sending.run();
            otherMoves.note(statement);
            return hasResult;
        } finally {
            seen = ConfirmedReads.Seen.in(statement, seen);
            // A session that is ended during its wait gets the warning too.
            standbys.check(statement);
        }
    }

    private interface Call<T> {
        T with(String text) throws SQLException;
    }

    /** Lone statements go out in a transaction that begins with our settings, still in one round trip. */
    private <T> T run(String sql, Call<T> call) {
        boolean wrapped = needsTransaction(sql);
        try (var _ = watched()) {
            return call.with(wrapped ? inATransaction(sql) : sql);
        } catch (SQLException e) {
            if (wrapped && isPooled()) {
                rollBackAfter(e);
            }
            if (watchesRoom) {
                ReplyLimit.requireRoom(e);
            }
            Optional<String> lock = began ? Optional.empty() : Errors.lockAfter(e);
            return runAfter(lock.orElseThrow(() -> Errors.translate(e)), sql, call);
        }
    }

    /** A foothold's open transaction is ended first, since its time would be that of the last call. */
    private String inATransaction(String sql) throws SQLException {
        if (!isPooled()) {
            return settings.eachTransaction() + sql;
        }
        return (keepsItsPlace && isInTransaction(connection)
                        ? "ROLLBACK AND CHAIN;\n" + settings.eachTransaction()
                        : opening(""))
                + sql
                + (keepsItsPlace ? "\n;COMMIT AND CHAIN" : "\n;COMMIT");
    }

    static boolean isInTransaction(Connection connection) throws SQLException {
        return connection.unwrap(BaseConnection.class).getTransactionState() != TransactionState.IDLE;
    }

    private <T> T runAfter(String lock, String sql, Call<T> call) {
        try {
            begin("").execute(lock);
            T result = run(sql, call);
            commit("");
            return result;
        } catch (StoreException | ByteBudget.Exceeded e) {
            rollBackAfter(e);
            began = false;
            throw e;
        }
    }

    private boolean needsTransaction(String sql) {
        return !began && !NEVER_IN_A_TRANSACTION.matcher(sql).lookingAt();
    }

    /** Of two isolation levels, the later one counts. */
    private String opening(String mode) {
        return "BEGIN ISOLATION LEVEL READ COMMITTED " + mode + ";\n" + settings.eachTransaction();
    }

    private ResultSet resultOf(String sql, Statement executed) throws SQLException {
        if (needsTransaction(sql)) {
            // Past those of the settings, and of a BEGIN.
            executed.getMoreResults();
            if (isPooled()) {
                executed.getMoreResults();
            }
        }
        return Objects.requireNonNull(executed.getResultSet(), "the statement is no query");
    }

    private void rollBackAfter(Exception failure) {
        try (var _ = watched();
                Statement statement = connection.createStatement()) {
            statement.execute("ROLLBACK");
        } catch (SQLException broken) {
            failure.addSuppressed(broken);
        }
    }

    public List<String> texts(String sql, @Nullable Object... parameters) {
        return query(sql, row -> row.getString(1), parameters);
    }

    public long number(String sql, @Nullable Object... parameters) {
        return query(sql, row -> row.getLong(1), parameters).getFirst();
    }

    public boolean isTrue(String sql, @Nullable Object... parameters) {
        return query(sql, row -> row.getBoolean(1), parameters).getFirst();
    }

    /** The name is as SQL would spell it, as is that of {@link #hasSchema}. */
    public boolean hasRelation(String name) {
        return isTrue("SELECT to_regclass(?) IS NOT NULL", name);
    }

    public boolean hasSchema(String name) {
        return isTrue("SELECT to_regnamespace(?) IS NOT NULL", name);
    }

    /** Each row as a record whose components are named after the columns. */
    public <T> List<T> records(String sql, Class<T> type, @Nullable Object... parameters) {
        return query(
                "SELECT to_json(found) FROM (\n" + sql + "\n) found",
                row -> Json.read(row.getString(1), type),
                parameters);
    }

    private static <T> List<T> readAll(ResultSet rows, Row<T> reader) throws SQLException {
        try (rows) {
            List<T> all = new ArrayList<>();
            while (rows.next()) {
                all.add(reader.read(rows));
            }
            return all;
        }
    }

    Session watchedBy(LostCalls lostCalls) {
        watcher = lostCalls;
        return this;
    }

    private LostCalls.@Nullable Wait watched() {
        return watcher == null ? null : watcher.begin(this);
    }

    int processId() throws SQLException {
        return connection.unwrap(PGConnection.class).getBackendPID();
    }

    /** From any thread. The call under way fails. */
    void abort() throws SQLException {
        ((Connection) connection.unwrap(PGConnection.class)).abort(Runnable::run);
    }

    /** For a {@link ReservedConnection}, whose connection outlasts this session. */
    Session keepingItsPlace() {
        keepsItsPlace = true;
        return this;
    }

    Session afterClose(Runnable step) {
        afterClose = step;
        return this;
    }

    Session toStandAside(Runnable step) {
        standAside = step;
        return this;
    }

    /** For one that only waits for another server, so that it keeps nobody else from this one. */
    void standAside() {
        Runnable once = standAside;
        standAside = () -> {};
        once.run();
    }

    Session afterBreak(Runnable step) {
        afterBreak = step;
        return this;
    }

    @Override
    public void close() {
        Runnable last = afterClose;
        Runnable broken = afterBreak;
        afterClose = () -> {};
        afterBreak = () -> {};
        try (var _ = keepsItsPlace ? null : connection) {
            if (connection.isClosed()) {
                broken.run();
            } else if (began) {
                execute("ROLLBACK");
            }
        } catch (SQLException e) {
            throw Errors.translate(e);
        } finally {
            last.run();
        }
    }
}
