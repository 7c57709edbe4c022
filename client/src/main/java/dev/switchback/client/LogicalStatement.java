package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The application's statement. It is made again, with its settings and parameters, on the session that it runs on. */
final class LogicalStatement extends Facade {
    private final LogicalConnection connection;
    private final Call creation;
    private final Replay replay = new Replay();
    private final Effects prepared;
    private final SettingNames preparedNames;
    private Effects batched = Effects.NONE;
    private volatile @Nullable Statement statement;
    private @Nullable Session session;
    private boolean closed;

    LogicalStatement(LogicalConnection connection, Call creation) throws SQLException {
        super(connection.turn());
        this.connection = connection;
        this.creation = creation;
        int firstOption = creation.name().equals("createStatement") ? 0 : 1;
        this.prepared = firstOption == 1 ? SqlText.vet(creation.argument(0, String.class)) : Effects.NONE;
        this.preparedNames = firstOption == 1 ? SettingNames.in(creation.argument(0, String.class)) : SettingNames.NONE;
        if (creation.arguments().size() >= firstOption + 2
                && creation.argument(firstOption + 1, Integer.class) == ResultSet.CONCUR_UPDATABLE) {
            throw SqlFailures.unsupported("an updatable result set would write outside the transaction that read it");
        }
    }

    @Override
    @Nullable
    Object handle(Call call) throws SQLException {
        String name = call.name();
        Statement current = statement;
        switch (name) {
            case "close" -> {
                close();
                return null;
            }
            case "isClosed" -> {
                // The driver closes its own on completion, if it was told to.
                return closed || (current != null && session != null && !session.isBroken() && current.isClosed());
            }
            case "cancel", "getWarnings", "clearWarnings" -> {
                return current == null ? null : call.on(current);
            }
            default -> {}
        }
        if (closed) {
            throw SqlFailures.misuse("the statement is closed", "55000");
        }
        if (name.equals("getConnection")) {
            return connection.proxy();
        }
        if (name.equals("addBatch")) {
            batched = batched.and(effectsOf(call));
        }
        return Dependent.wrap(
                name.startsWith("execute")
                        ? execute(call, name.endsWith("Batch") ? batched : effectsOf(call))
                        : passOn(call),
                connection,
                proxy());
    }

    /** Of the SQL that the call brings, or else of the prepared SQL with its present parameters. */
    private Effects effectsOf(Call call) throws SQLException {
        if (call.arguments().isEmpty()) {
            return prepared.and(preparedNames.given(replay::parameter));
        }
        String sql = call.argument(0, String.class);
        return SqlText.vet(sql).and(SettingNames.in(sql).given(replay::parameter));
    }

    /** A thread may follow a long statement's notices. */
    @Override
    boolean isOutOfTurn(Call call) {
        return super.isOutOfTurn(call) || call.name().endsWith("Warnings");
    }

    @Override
    void interrupt() throws SQLException {
        Statement current = statement;
        if (current != null) {
            current.cancel();
        }
    }

    void close() {
        closed = true;
        connection.forget(this);
        release();
    }

    private @Nullable Object passOn(Call call) throws SQLException {
        try {
            Statement current = statement;
            // Results stay where they are, also on a session that the connection has left or lost.
            boolean usable =
                    session != null && (!session.isBroken() || call.name().startsWith("get"));
            return passOn(call, current != null && usable ? current : on(connection.anySession()));
        } catch (SQLException failed) {
            return connection.orInTransaction(failed, running -> passOn(call, on(running)));
        }
    }

    private @Nullable Object passOn(Call call, Statement target) throws SQLException {
        Object result = call.on(target);
        replay.note(call);
        return result;
    }

    /** The driver prepares a statement again when its result has changed type, but not inside a transaction, where all of ours run. */
    private @Nullable Object execute(Call call, Effects effects) throws SQLException {
        Backoff patience = connection.patience();
        while (true) {
            try {
                return executeOnce(call, effects);
            } catch (SQLException failed) {
                // A pool drops the session for this error, and the next that it lends may have the old plan too.
                if (!ServerMessages.isOfStalePlan(failed)
                        || !connection.isAutoCommit()
                        || call.name().endsWith("Batch")
                        || patience.isOver()) {
                    throw failed;
                }
            }
        }
    }

    private @Nullable Object executeOnce(Call call, Effects effects) throws SQLException {
        boolean succeeded = false;
        try {
            String sql = sqlOf(call);
            String modes = SqlText.modesSetBy(sql);
            String isolation = SqlText.isolationSetBy(sql);
            LogicalConnection.Execution execution = running -> run(call, on(running));
            Object result = modes == null
                    ? connection.execute(isolation, effects, execution)
                    : connection.setModes(modes, isolation, effects, execution);
            succeeded = true;
            return result;
        } finally {
            if (call.name().endsWith("Batch")) {
                replay.clearBatch();
                batched = Effects.NONE;
            }
            // Results that were not settled must not be within reach, nor a batch that was never sent.
            if (!succeeded) {
                release();
            }
        }
    }

    private String sqlOf(Call execution) {
        Call withSql = execution.arguments().isEmpty() ? creation : execution;
        return !withSql.arguments().isEmpty() && withSql.arguments().get(0) instanceof String sql ? sql : "";
    }

    private @Nullable Object run(Call call, Statement target) throws SQLException {
        replay.requireNothingLost(call.name().endsWith("Batch"));
        int fetchSize = target.getFetchSize();
        if (!connection.isAutoCommit() || fetchSize == 0) {
            return call.on(target);
        }
        // The commit would close a cursor. The driver too fetches everything in auto-commit mode.
        target.setFetchSize(0);
        Object result = call.on(target);
        target.setFetchSize(fetchSize);
        return result;
    }

    private Statement on(Session wanted) throws SQLException {
        Statement current = statement;
        if (current != null && session == wanted) {
            return current;
        }
        release();
        Statement created = (Statement) Objects.requireNonNull(creation.on(wanted.connection()));
        statement = created;
        session = wanted;
        wanted.statementOpened();
        try {
            replay.onto(created);
        } catch (SQLException failed) {
            release();
            throw failed;
        }
        return created;
    }

    private void release() {
        Statement current = statement;
        statement = null;
        if (current != null && session != null) {
            try {
                current.close();
            } catch (SQLException alreadyBroken) {
                // It goes with its session.
            }
            session.statementClosed();
        }
        session = null;
    }
}
