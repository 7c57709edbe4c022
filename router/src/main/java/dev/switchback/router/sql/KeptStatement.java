package dev.switchback.router.sql;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One of the client's prepared statements, with all that makes it the same statement on another server. */
final class KeptStatement {
    private static final int OWN_BYTES = 240;
    private static final int BYTES_PER_TYPE = 24;

    final String name;
    final Statement statement;
    final CharSequence text;
    final TypeLookup lookup;
    final List<Integer> declaredTypes;

    /** If SQL made it, SQL makes it again, so that the server lists it alike. */
    @Nullable
    SqlPrepare origin;

    /** Null until its first server has described it, and for one that PostgreSQL holds to no description. */
    @Nullable
    Shape shape;

    Map<String, String> settings = Map.of();
    boolean isOnServer;

    private KeptStatement(String name, Statement statement, CharSequence text, List<Integer> declaredTypes) {
        this.name = name;
        this.statement = statement;
        this.text = text;
        this.lookup = TypeLookup.of(text);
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

    boolean mayMeetOtherNumbers(TypeNumbers types) {
        return types.showsOtherNumbers() || (shape != null && shape.hasTypesFromElsewhere(types.names()));
    }

    /** In the present server's numbers, or none if the client has those too. */
    List<Integer> renumberedParameterTypes(TypeNumbers types) {
        if (!mayMeetOtherNumbers(types)) {
            return List.of();
        }
        List<Integer> declared = declaredTypes.stream().map(types::toServer).toList();
        return shape == null ? declared : shape.parameterTypesAt(types.names(), declared);
    }

    long heldBytes() {
        long copies = origin == null && statement.prepares() == null ? 1 : 2;
        return OWN_BYTES
                + name.length()
                + copies * text.length()
                + (long) declaredTypes.size() * BYTES_PER_TYPE
                + (shape == null ? 0 : shape.heldBytes());
    }

    /**
     * Once that has been answered, {@link #isOnServer} says whether it is the same there. If not, the caller closes it.
     *
     * @param inBlock the server is in a transaction block that has not failed
     */
    void prepareAgain(Upstream server, TypeNumbers types, boolean inBlock, Consumer<Diagnostic> failed) {
        List<Integer> declared = declaredTypes.stream().map(types::toServer).toList();
        List<Integer> parameterTypes = shape == null ? declared : shape.parameterTypesAt(types.names(), declared);
        Shape there = new Shape(types);
        Runnable send = () -> {
            server.closeStatement(name);
            (origin == null ? server.parse(name, text, parameterTypes) : server.run(origin.text())).onFailure(failed);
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
