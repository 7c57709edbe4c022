package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.numbers.NumbersInRequests;
import dev.switchback.router.sql.numbers.TableNumbers;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.numbers.TypeQuestion;
import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.text.SqlPrepare;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.StatementCutter;
import dev.switchback.router.sql.transaction.Transaction;
import dev.switchback.router.sql.transaction.TransactionEnd;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The client's prepared statements and portals. A statement is prepared on the next server when it is next used, so a handoff
 * takes no longer for there being many. Changes are noted as their messages are sent, and undone if the server skips those.
 */
public final class Prepared {
    private static final int BYTES_PER_NAME = 160;

    private record Change(String name, @Nullable KeptStatement before) {}

    private final Function<CharSequence, StatementCutter> cutters;
    private final SessionClues clues;
    private final TypeNumbers types;
    private final Map<String, KeptStatement> statements = new HashMap<>(2);
    private final Map<String, Statement> portals = new HashMap<>(2);
    private final LiteralSettings literalSettings = new LiteralSettings();
    /** Those whose Parse is about to be sent again. The client may have their descriptions already. */
    private final Map<String, KeptStatement> rewound = new HashMap<>(0);

    private @Nullable List<Change> sinceReplayBegan;
    private long statementBytes;
    private long portalBytes;

    public Prepared(Function<CharSequence, StatementCutter> cutters, SessionClues clues, TypeNumbers types) {
        this.cutters = cutters;
        this.clues = clues;
        this.types = types;
    }

    public long heldBytes() {
        return statementBytes + portalBytes;
    }

    /** What the message is about. An unknown name is left for the server to refuse. */
    public Statement statementOf(Message message) {
        if (message.piece() != null) {
            return message.piece();
        }
        ByteBuf body = message.body();
        return switch (message.type()) {
            case Frontend.PARSE -> only(cutters.apply(message.textAt(Wire.skipText(body))));
            case Frontend.BIND -> named(Wire.readText(Wire.skipText(body)));
            case Frontend.DESCRIBE ->
                Wire.readType(body) == Frontend.STATEMENT ? named(Wire.readText(body)) : bound(Wire.readText(body));
            case Frontend.EXECUTE -> bound(Wire.readText(body));
            case Frontend.FUNCTION_CALL -> Statement.ofCall(clues.noteCall(Wire.readInt(body)));
            default -> Statement.of(Statement.Kind.OTHER);
        };
    }

    /** The SQL of a simple query, or of the statement that is being bound. */
    public @Nullable CharSequence textOf(Message message) {
        if (message.type() == Frontend.QUERY) {
            return message.textAt(message.body());
        }
        KeptStatement kept = statements.get(Wire.readText(Wire.skipText(message.body())));
        return kept == null ? null : kept.text;
    }

    public @Nullable KeptStatement kept(String name) {
        return statements.get(name);
    }

    /** The server refuses to prepare several. */
    private static Statement only(StatementCutter cutter) {
        StatementCutter.Piece first = cutter.next();
        return first == null || cutter.next() != null ? Statement.of(Statement.Kind.SETUP) : first.statement();
    }

    private Statement named(String name) {
        KeptStatement kept = statements.get(name);
        return kept == null ? Statement.READ : kept.statement;
    }

    private Statement bound(String portal) {
        return portals.getOrDefault(portal, Statement.READ);
    }

    /** Whether it is a DEALLOCATE of a statement that the client has and the server has not. */
    public boolean dropsUnsent(Statement statement) {
        if (statement.kind() != Statement.Kind.DEALLOCATE
                || statement.deallocates().contains(Statement.ALL)) {
            return false;
        }
        KeptStatement kept = statements.get(statement.deallocates().getFirst());
        return kept != null && !kept.isOnServer;
    }

    /** Whether running it may change the session, also through the prepared statements that it runs. */
    boolean changesSession(Statement statement) {
        boolean changes = statement.changesSession();
        for (String name : statement.executes()) {
            KeptStatement kept = statements.get(name);
            changes |= kept == null
                    || kept.statement.changesSession()
                    || !kept.statement.executes().isEmpty();
            if (kept != null && !kept.statement.settingParameters().isEmpty()) {
                clues.noteUntraceable();
            }
        }
        return changes;
    }

    /** A statement that the server must be given before this message, if there is one. */
    public @Nullable KeptStatement lackedFor(Message message, Statement statement) {
        for (String name : statement.executes()) {
            KeptStatement kept = lacked(name);
            if (kept != null) {
                return kept;
            }
        }
        ByteBuf body = message.body();
        return switch (message.type()) {
            case Frontend.BIND -> lacked(Wire.readText(Wire.skipText(body)));
            case Frontend.DESCRIBE -> Wire.readType(body) == Frontend.STATEMENT ? lacked(Wire.readText(body)) : null;
            case Frontend.PARSE -> {
                KeptStatement earlier = rewound.get(Wire.readText(body));
                yield earlier != null
                                && !earlier.isOnServer
                                && message.textAt(body).contentEquals(earlier.text)
                        ? earlier
                        : null;
            }
            default -> null;
        };
    }

    private @Nullable KeptStatement lacked(String name) {
        KeptStatement kept = statements.get(name);
        return kept == null || kept.isOnServer || kept.statement.kind().isControl() ? null : kept;
    }

    /** Tells whether it has turned out to be another statement there, once the server has answered or skipped it. */
    public void bring(KeptStatement kept, Transaction transaction, Consumer<Boolean> hasChanged) {
        Upstream server = transaction.server;
        // SQL's own PREPARE has had its try on arrival, and cannot be told the parameters' types.
        reweigh(kept, () -> kept.origin = null);
        kept.prepareAgain(server, types, isInBlock(transaction), server::failClient);
        server.hurry();
        server.inTurn(
                () -> {
                    closeIfChanged(kept, server);
                    hasChanged.accept(!kept.isOnServer);
                },
                () -> hasChanged.accept(false));
    }

    private static boolean isInBlock(Transaction transaction) {
        return transaction.stage == Transaction.Stage.OPEN && !transaction.server.hasFailed();
    }

    private static void closeIfChanged(KeptStatement kept, Upstream server) {
        if (!kept.isOnServer) {
            server.closeStatement(kept.name);
        }
    }

    /** Sends a message for which the server lacks nothing. */
    public void forward(Message message, Statement statement, Transaction transaction) {
        Upstream server = transaction.server;
        byte[] bytes = withServersNumbers(message, statement, server);
        String made = null;
        if (message.type() == Frontend.PARSE) {
            made = Wire.readText(message.body());
            if (rewound.remove(made) != null) {
                server.closeStatement(made);
            }
        } else if (message.type() == Frontend.QUERY || message.type() == Frontend.EXECUTE) {
            statement.deallocates().forEach(name -> standInFor(name, server));
            SqlPrepare prepares = statement.prepares();
            made = prepares == null ? null : prepares.name();
        }
        server.forward(bytes, message.isWhole(), note(message, statement, true));
        KeptStatement kept = made == null ? null : statements.get(made);
        if (kept != null && kept.settings.isEmpty()) {
            study(kept, transaction);
        }
    }

    /** Also has the rows that it brings given the client's. */
    private byte[] withServersNumbers(Message message, Statement statement, Upstream server) {
        char type = message.type();
        if (type == Frontend.BIND) {
            return bindWithServersNumbers(message);
        }
        if (type == Frontend.EXECUTE && !types.changeNothing()) {
            types.rows().beforeExecute(message, server);
        }
        if (type != Frontend.PARSE && type != Frontend.QUERY) {
            return message.bytes();
        }
        CharSequence sql = message.textAt(type == Frontend.PARSE ? Wire.skipText(message.body()) : message.body());
        boolean isWatchedQuery = type == Frontend.QUERY && !types.changeNothing();
        TypeQuestion question =
                type == Frontend.PARSE || isWatchedQuery ? questionIn(sql, statement) : TypeQuestion.NONE;
        if (isWatchedQuery) {
            types.noteQuery(sql);
            types.rows().beforeQuery(sql, statement, question, server);
        }
        return types.tables().areWatched() && TableNumbers.isQuestion(sql)
                ? types.tables().toServer(message)
                : new NumbersInRequests(types, question).inStatement(message);
    }

    private byte[] bindWithServersNumbers(Message bind) {
        KeptStatement bound = statements.get(Wire.readText(Wire.skipText(bind.body())));
        if (bound == null) {
            return bind.bytes();
        }
        if (!types.changeNothing()) {
            boolean runsAnother = !bound.statement.executes().isEmpty();
            types.rows()
                    .beforeBind(bind, bound, runsAnother ? questionIn(bound.text, bound.statement) : bound.question);
        }
        return new NumbersInRequests(types, bound.question).inBind(bind, bound.declaredTypes);
    }

    private TypeQuestion questionIn(CharSequence sql, Statement statement) {
        return TypeQuestion.of(sql, statement.executes(), name -> {
            KeptStatement kept = statements.get(name);
            return kept == null ? TypeQuestion.NONE : kept.question;
        });
    }

    /** One that is only going to be dropped need not be valid any more. */
    private void standInFor(String name, Upstream server) {
        KeptStatement kept = statements.get(name);
        if (!name.isEmpty() && kept != null && !kept.isOnServer) {
            server.closeStatement(name);
            server.parse(name, "", List.of()).onFailure(server::failClient);
        }
    }

    /** Asks what the server has just made of it, since that server may be gone when the next needs to know. */
    private void study(KeptStatement kept, Transaction transaction) {
        Upstream server = transaction.server;
        describe(kept, server, server::failClient);
        // The unnamed one seldom outlasts its request, so the settings that the server has reported will do.
        if (!kept.name.isEmpty()
                && kept.statement.kind().takesSnapshot()
                && isInBlock(transaction)
                && LiteralSettings.matterTo(kept.text)) {
            literalSettings.ask(server, values -> kept.settings = values);
        }
    }

    private void describe(KeptStatement kept, Upstream server, Consumer<Diagnostic> failed) {
        kept.settings = server.parameters();
        if (kept.isDescribable()) {
            Shape shape = new Shape(types, kept.question);
            server.describe(kept.name, shape).onFailure(failed);
            server.ifAllAccepted(() -> reweigh(kept, () -> kept.shape = shape));
        }
    }

    private void reweigh(KeptStatement kept, Runnable change) {
        long before = kept.heldBytes();
        change.run();
        statementBytes += kept.equals(statements.get(kept.name)) ? kept.heldBytes() - before : 0;
    }

    /** Gives what undoes it, if anything need. */
    public @Nullable Runnable note(Message message, Statement statement, boolean isSent) {
        ByteBuf body = message.body();
        switch (message.type()) {
            case Frontend.PARSE -> {
                KeptStatement kept = KeptStatement.of(message, statement);
                kept.isOnServer = isSent;
                return change(kept.name, kept);
            }
            case Frontend.BIND -> noteBind(message, statement, body);
            case Frontend.CLOSE -> {
                if (Wire.readType(body) == Frontend.STATEMENT) {
                    return change(Wire.readText(body), null);
                }
                String portal = Wire.readText(body);
                types.rows().forgetPortal(portal);
                portalBytes -= portals.remove(portal) == null ? 0 : BYTES_PER_NAME + portal.length();
            }
            case Frontend.QUERY -> {
                // A simple query drops the unnamed statement, also if it fails.
                if (statements.containsKey("")) {
                    change("", null);
                }
                return noteRun(statement);
            }
            case Frontend.EXECUTE -> {
                return noteRun(statement);
            }
            default -> {}
        }
        return null;
    }

    private void noteBind(Message message, Statement statement, ByteBuf body) {
        String portal = Wire.readText(body);
        portalBytes += portals.put(portal, statement) == null ? BYTES_PER_NAME + portal.length() : 0;
        if (statement.settingParameters().isEmpty()) {
            return;
        }
        if (!message.isWhole()) {
            clues.noteUntraceable();
            return;
        }
        int formatBytes = Short.BYTES * Wire.readCount(Wire.skipText(body));
        List<byte @Nullable []> values =
                Backend.readValues(Wire.require(body, formatBytes).skipBytes(formatBytes));
        for (int number : statement.settingParameters()) {
            byte[] name = number >= 1 && number <= values.size() ? values.get(number - 1) : null;
            if (name != null) {
                clues.noteSetting(new String(name, StandardCharsets.ISO_8859_1));
            }
        }
    }

    private @Nullable Runnable noteRun(Statement statement) {
        SqlPrepare prepares = statement.prepares();
        return prepares == null ? deallocate(statement.deallocates()) : change(prepares.name(), madeBy(prepares));
    }

    private KeptStatement madeBy(SqlPrepare origin) {
        KeptStatement kept = KeptStatement.of(origin, only(cutters.apply(origin.body())));
        kept.isOnServer = true;
        return kept;
    }

    private @Nullable Runnable deallocate(List<String> names) {
        if (names.isEmpty()) {
            return null;
        }
        List<Runnable> undoings = (names.contains(Statement.ALL) ? List.copyOf(statements.keySet()) : names)
                .stream()
                        .filter(name -> !name.isEmpty())
                        .map(name -> change(name, null))
                        .toList();
        return () -> undoings.reversed().forEach(Runnable::run);
    }

    private Runnable change(String name, @Nullable KeptStatement after) {
        Change change = new Change(name, put(name, after));
        List<Change> noted = sinceReplayBegan;
        if (noted != null) {
            noted.add(change);
        }
        return () -> {
            // One that is undone by a rewind is undone for good.
            if (noted == null || noted.remove(change)) {
                put(name, change.before());
            }
        };
    }

    private @Nullable KeptStatement put(String name, @Nullable KeptStatement kept) {
        KeptStatement before = kept == null ? statements.remove(name) : statements.put(name, kept);
        statementBytes += weight(kept) - weight(before);
        return before;
    }

    private static long weight(@Nullable KeptStatement kept) {
        return kept == null ? 0 : kept.heldBytes();
    }

    public void beginReplay() {
        sinceReplayBegan = new ArrayList<>(0);
    }

    public void endReplay() {
        sinceReplayBegan = null;
    }

    /** Goes back to where the replay began, on the server too. */
    public void rewind(@Nullable Upstream server) {
        List<Change> changes = sinceReplayBegan == null ? new ArrayList<>() : sinceReplayBegan;
        for (Change change : changes.reversed()) {
            KeptStatement undone = put(change.name(), change.before());
            if (undone != null && undone.shape != null && undone.origin == null) {
                undone.isOnServer = false;
                rewound.put(change.name(), undone);
            }
            if (change.before() != null) {
                change.before().isOnServer = false;
            }
            if (server != null) {
                server.closeStatement(change.name());
            }
        }
        changes.clear();
        endReplay();
    }

    public void noteNoTransaction() {
        rewound.clear();
        portals.clear();
        types.noteNoTransaction();
        portalBytes = 0;
    }

    /** Whether it has this statement, which the server lists. */
    boolean knows(SqlPrepare listed) {
        KeptStatement kept = statements.get(listed.name());
        return kept != null && kept.origin != null && kept.origin.readsAs(listed);
    }

    /** Takes over what routines have prepared or dropped. Nothing of the client's may have followed the server's list. */
    void agreeWith(List<SqlPrepare> listed, Upstream server) {
        Set<String> names = listed.stream().map(SqlPrepare::name).collect(Collectors.toSet());
        for (KeptStatement kept : madeBySql()) {
            if (kept.isOnServer && !names.contains(kept.name)) {
                put(kept.name, null);
            }
        }
        for (SqlPrepare each : listed) {
            if (!knows(each)) {
                KeptStatement kept = madeBy(each);
                put(kept.name, kept);
                describe(kept, server, _ -> {});
                server.whenQuiet(() -> {});
            }
        }
    }

    private List<KeptStatement> madeBySql() {
        return statements.values().stream().filter(kept -> kept.origin != null).toList();
    }

    /** What SQL made is made at once, since a routine may run it or look for it. One that fails is tried again when it is used. */
    void arriveAt(Upstream server, Runnable then) {
        statements.values().forEach(kept -> kept.isOnServer = false);
        rewound.values().forEach(kept -> kept.isOnServer = false);
        List<KeptStatement> bySql = madeBySql();
        for (KeptStatement kept : bySql) {
            server.run("BEGIN ISOLATION LEVEL READ COMMITTED");
            kept.prepareAgain(server, types, true, _ -> {});
            server.whenQuiet(() -> {});
            server.run(TransactionEnd.ROLLBACK);
        }
        server.whenQuiet(() -> {
            bySql.forEach(kept -> closeIfChanged(kept, server));
            server.whenQuiet(then);
        });
    }
}
