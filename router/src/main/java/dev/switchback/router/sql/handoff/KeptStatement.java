package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Wire;
import dev.switchback.protocol.sql.SqlLexer;
import dev.switchback.router.sql.numbers.NumbersInRequests;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.numbers.TypeQuestion;
import dev.switchback.router.sql.text.KeyedStatement;
import dev.switchback.router.sql.text.SqlPrepare;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One of the client's prepared statements, with all that makes it the same statement on another server. */
public final class KeptStatement {
    private static final int OWN_BYTES = 240;
    private static final int BYTES_PER_TYPE = 24;

    final String name;
    public final Statement statement;
    public final CharSequence text;
    final TypeQuestion question;
    final List<Integer> declaredTypes;

    /** If SQL made it, SQL makes it again, so that the server lists it alike. */
    @Nullable
    SqlPrepare origin;

    /** Null until its first server has described it, and for one that PostgreSQL holds to no description. */
    public @Nullable Shape shape;

    Map<String, String> settings = Map.of();
    boolean isOnServer;
    private boolean hasReadKey;
    private @Nullable KeyedStatement keyed;

    private KeptStatement(String name, Statement statement, CharSequence text, List<Integer> declaredTypes) {
        this.name = name;
        this.statement = statement;
        this.text = text;
        this.question = TypeQuestion.of(text);
        this.declaredTypes = declaredTypes;
    }

    static KeptStatement of(Message parse, Statement statement) {
        ByteBuf body = parse.body();
        String name = Wire.readText(body);
        CharSequence text = parse.textAt(body);
        List<Integer> types = new ArrayList<>(0);
        for (int left = Wire.readCount(Wire.skipText(body)); left > 0; left--) {
            types.add(Wire.readInt(body));
        }
        return new KeptStatement(name, statement, text, types);
    }

    static KeptStatement of(SqlPrepare origin, Statement body) {
        KeptStatement kept = new KeptStatement(origin.name(), body, origin.body(), List.of());
        kept.origin = origin;
        return kept;
    }

    /** The other two give whatever their cursor or their statement gives by then. */
    public boolean isDescribable() {
        SqlLexer first = new SqlLexer(text);
        return first.next() && !first.is("fetch") && !first.is("execute");
    }

    /** It is read when it is first asked for, as only a moving group's sessions do. */
    public @Nullable KeyedStatement keyed(boolean standardStrings) {
        if (!hasReadKey) {
            hasReadKey = true;
            keyed = KeyedStatement.of(text, standardStrings).orElse(null);
        }
        return keyed;
    }

    /** 0 if neither the client nor a server has said. */
    public int typeOfParameter(int place) {
        List<Integer> types = shape == null ? declaredTypes : shape.parameterTypes(declaredTypes);
        return place < types.size() ? types.get(place) : 0;
    }

    long heldBytes() {
        long copies = origin == null && statement.prepares() == null ? 1 : 2;
        return OWN_BYTES
                + name.length()
                + copies * text.length()
                + (long) (declaredTypes.size() + question.operands().size()) * BYTES_PER_TYPE
                + (shape == null ? 0 : shape.heldBytes());
    }

    /**
     * Once that has been answered, {@link #isOnServer} says whether it is the same there. If not, the caller closes it.
     *
     * @param inBlock the server is in a transaction block that has not failed
     */
    void prepareAgain(Upstream server, TypeNumbers types, boolean inBlock, Consumer<Diagnostic> failed) {
        NumbersInRequests numbers = new NumbersInRequests(types, question);
        List<Integer> parameterTypes =
                numbers.parameterTypes(shape == null ? declaredTypes : shape.parameterTypes(declaredTypes));
        String prepare = origin == null ? null : origin.text().substring(0, origin.bodyStart()) + numbers.inText(text);
        Shape there = new Shape(types, question);
        Runnable send = () -> {
            server.closeStatement(name);
            (prepare == null ? server.parse(name, numbers.inText(text), parameterTypes) : server.run(prepare))
                    .onFailure(failed);
            server.describe(name, there).onFailure(failed);
        };
        if (inBlock && LiteralSettings.matterTo(text)) {
            LiteralSettings.sendUnder(settings, server, failed, send);
        } else {
            send.run();
        }
        server.ifAllAccepted(() -> {
            isOnServer = shape == null || shape.isSameAs(there);
            if (isOnServer && shape != null) {
                types.tables().follow(shape.origins(), there.origins());
            }
        });
    }
}
