package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The client's prepared statements and portals. A statement is prepared on the next server when it is next used, so a handoff
 * takes no longer for there being many. Changes are noted as their messages are sent, and undone if the server skips those.
 */
final class Prepared {
    private static final int BYTES_PER_NAME = 160;

    private static final class Kept {
        final Statement statement;
        final byte[] parse;
        boolean isOnServer;

        Kept(Statement statement, byte[] parse) {
            this.statement = statement;
            this.parse = parse;
        }
    }

    private record Change(String name, @Nullable Kept before) {}

    private final Function<CharSequence, StatementCutter> cutters;
    private final SessionClues clues;
    private final TypeNumbers types;
    private final Map<String, Kept> statements = new HashMap<>(2);
    private final Map<String, Statement> portals = new HashMap<>(2);
    private @Nullable List<Change> sinceReplayBegan;
    private long statementBytes;
    private long portalBytes;

    Prepared(Function<CharSequence, StatementCutter> cutters, SessionClues clues, TypeNumbers types) {
        this.cutters = cutters;
        this.clues = clues;
        this.types = types;
    }

    long heldBytes() {
        return statementBytes + portalBytes;
    }

    /** What the message is about. An unknown name is left for the server to refuse. */
    Statement statementOf(Message message) {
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
            default -> Statement.of(Statement.Kind.OTHER);
        };
    }

    /** The SQL of a simple query, or of the statement that is being bound. */
    @Nullable
    CharSequence textOf(Message message) {
        if (message.type() == Frontend.QUERY) {
            return message.textAt(message.body());
        }
        Kept kept = statements.get(Wire.readText(Wire.skipText(message.body())));
        if (kept == null) {
            return null;
        }
        Message parse = new Message(Frontend.PARSE, kept.parse, true, null);
        return parse.textAt(Wire.skipText(parse.body()));
    }

    /** The server refuses to prepare several. */
    private static Statement only(StatementCutter cutter) {
        StatementCutter.Piece first = cutter.next();
        return first == null || cutter.next() != null ? Statement.of(Statement.Kind.SETUP) : first.statement();
    }

    private Statement named(String name) {
        Kept kept = statements.get(name);
        return kept == null ? Statement.READ : kept.statement;
    }

    private Statement bound(String portal) {
        return portals.getOrDefault(portal, Statement.READ);
    }

    /** Whether it is a DEALLOCATE of a statement that the client has and the server has not. */
    boolean dropsUnsent(Statement statement) {
        if (statement.kind() != Statement.Kind.DEALLOCATE
                || statement.deallocates().contains(Statement.ALL)) {
            return false;
        }
        Kept kept = statements.get(statement.deallocates().getFirst());
        return kept != null && !kept.isOnServer;
    }

    /** Sends the message, and before it whatever the server lacks. */
    void forward(Message message, Statement statement, Upstream server) {
        byte[] bytes = message.bytes();
        ByteBuf body = message.body();
        switch (message.type()) {
            case Frontend.PARSE -> bytes = types.toServer(bytes);
            case Frontend.BIND -> bring(Wire.readText(Wire.skipText(body)), server);
            case Frontend.DESCRIBE -> {
                if (Wire.readType(body) == Frontend.STATEMENT) {
                    bring(Wire.readText(body), server);
                }
            }
            default -> {
                statement.executes().forEach(name -> bring(name, server));
                if (!statement.deallocates().contains(Statement.ALL)) {
                    statement.deallocates().forEach(name -> bring(name, server));
                }
            }
        }
        server.forward(bytes, message.isWhole(), note(message, statement, true));
    }

    private void bring(String name, Upstream server) {
        Kept kept = statements.get(name);
        if (kept != null && !kept.isOnServer) {
            kept.isOnServer = true;
            server.prepareAgain(types.toServer(kept.parse), () -> kept.isOnServer = false);
        }
    }

    /** Gives what undoes it, if anything need. */
    @Nullable
    Runnable note(Message message, Statement statement, boolean isSent) {
        ByteBuf body = message.body();
        switch (message.type()) {
            case Frontend.PARSE -> {
                Kept kept = new Kept(statement, message.bytes());
                kept.isOnServer = isSent;
                return change(Wire.readText(body), kept);
            }
            case Frontend.BIND -> noteBind(message, statement, body);
            case Frontend.CLOSE -> {
                if (Wire.readType(body) == Frontend.STATEMENT) {
                    return change(Wire.readText(body), null);
                }
                String portal = Wire.readText(body);
                portalBytes -= portals.remove(portal) == null ? 0 : BYTES_PER_NAME + portal.length();
            }
            case Frontend.QUERY -> {
                // A simple query drops the unnamed statement, also if it fails.
                if (statements.containsKey("")) {
                    change("", null);
                }
                return deallocate(statement.deallocates());
            }
            case Frontend.EXECUTE -> {
                return deallocate(statement.deallocates());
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

    private Runnable change(String name, @Nullable Kept after) {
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

    private @Nullable Kept put(String name, @Nullable Kept kept) {
        Kept before = kept == null ? statements.remove(name) : statements.put(name, kept);
        statementBytes += weight(name, kept) - weight(name, before);
        return before;
    }

    private static long weight(String name, @Nullable Kept kept) {
        return kept == null ? 0 : BYTES_PER_NAME + name.length() + kept.parse.length;
    }

    void beginReplay() {
        sinceReplayBegan = new ArrayList<>(0);
    }

    void endReplay() {
        sinceReplayBegan = null;
    }

    /** Goes back to where the replay began, on the server too. */
    void rewind(@Nullable Upstream server) {
        List<Change> changes = sinceReplayBegan == null ? new ArrayList<>() : sinceReplayBegan;
        for (Change change : changes.reversed()) {
            put(change.name(), change.before());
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

    void noteNoTransaction() {
        portals.clear();
        portalBytes = 0;
    }

    void noteNewServer() {
        statements.values().forEach(kept -> kept.isOnServer = false);
    }
}
