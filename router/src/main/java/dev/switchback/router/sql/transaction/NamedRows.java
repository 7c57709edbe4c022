package dev.switchback.router.sql.transaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.handoff.KeptStatement;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.text.KeyedStatement;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Message;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a transaction's statements have named since all that it had read was last known to have settled. For as long as each
 * statement names one, a move's old store is asked about just those, and writes of other rows hold up no result.
 */
public final class NamedRows {
    private static final int UNKNOWN = 0;
    private static final int UUID = 2950;
    private static final Set<Integer> INTEGERS = Set.of(20, 21, 23);
    private static final Set<Integer> TEXTS = Set.of(25, 1043);
    private static final int LONGEST_KEY = 256;

    private record Row(String table, String column, String value) {}

    private record Use(Set<String> names, boolean writes) {
        Use and(Use other) {
            Set<String> both = new LinkedHashSet<>(names);
            both.addAll(other.names);
            return new Use(both, writes || other.writes);
        }
    }

    private record Bound(String portal, KeyedStatement statement, String value) {}

    private final Upstream server;
    private final List<String> questions;
    private final Map<Row, Use> rows = new LinkedHashMap<>(0);
    private @Nullable Bound lastBound;
    private boolean hasStrayed;

    NamedRows(Upstream server, List<String> questions) {
        this.server = server;
        this.questions = questions;
    }

    /** For each message that goes to the server. */
    public void note(Message message, Prepared prepared) {
        if (!canBeAsked() || hasStrayed) {
            return;
        }
        switch (message.type()) {
            case Frontend.QUERY ->
                KeyedStatement.of(message.textAt(message.body()), hasStandardStrings())
                        .filter(keyed -> keyed.parameter() == 0)
                        .ifPresentOrElse(keyed -> add(keyed, keyed.value()), () -> hasStrayed = true);
            case Frontend.BIND -> {
                lastBound = message.isWhole() ? read(message.body(), prepared) : null;
                // A server may run a stable function as it plans.
                hasStrayed = lastBound == null;
            }
            case Frontend.EXECUTE -> {
                Bound bound = lastBound;
                hasStrayed = bound == null || !bound.portal().equals(Wire.readText(message.body()));
                if (bound != null && !hasStrayed) {
                    add(bound.statement(), bound.value());
                }
            }
            case Frontend.FUNCTION_CALL -> hasStrayed = true;
            default -> {}
        }
    }

    private boolean hasStandardStrings() {
        return !"off".equals(server.parameters().get("standard_conforming_strings"));
    }

    private void add(KeyedStatement statement, String value) {
        Row row = new Row(statement.table(), statement.column(), value);
        rows.merge(row, new Use(statement.names(), statement.writes()), Use::and);
        hasStrayed = rows.size() >= questions.size();
    }

    private @Nullable Bound read(ByteBuf bind, Prepared prepared) {
        String portal = Wire.readText(bind);
        KeptStatement kept = prepared.kept(Wire.readText(bind));
        KeyedStatement keyed = kept == null ? null : kept.keyed(hasStandardStrings());
        if (kept == null || keyed == null) {
            return null;
        }
        int place = keyed.parameter() - 1;
        Optional<String> value =
                place < 0 ? Optional.of(keyed.value()) : parameter(bind, place, kept.typeOfParameter(place));
        return value.map(key -> new Bound(portal, keyed, key)).orElse(null);
    }

    /** Empty unless its type compares as the key's would. */
    private static Optional<String> parameter(ByteBuf bind, int place, int type) {
        int formats = Wire.readCount(bind);
        boolean isBinary = false;
        for (int each = 0; each < formats; each++) {
            isBinary |= Wire.readCount(bind) != 0 && (formats == 1 || each == place);
        }
        List<byte @Nullable []> values = Backend.readValues(bind);
        byte[] value = place < values.size() ? values.get(place) : null;
        if (value == null || value.length == 0 || value.length > LONGEST_KEY) {
            return Optional.empty();
        } else if (isBinary && INTEGERS.contains(type)) {
            return Optional.of(new BigInteger(value).toString());
        } else if (isBinary && type == UUID) {
            return Optional.of(HexFormat.of().formatHex(value));
        }
        boolean isText =
                TEXTS.contains(type) || (!isBinary && (type == UNKNOWN || type == UUID || INTEGERS.contains(type)));
        return isText ? Optional.of(new String(value, ISO_8859_1)) : Optional.empty();
    }

    /** The server is quiet, and all that the transaction has read has settled. */
    void noteAllSettled() {
        rows.clear();
        lastBound = null;
        hasStrayed = false;
    }

    boolean canBeAsked() {
        return !questions.isEmpty();
    }

    /** Runs a query with an expression in it, which is false if nothing that the transaction has read can be unsettled. */
    Answer ask(String before, String after) {
        List<String> values = new ArrayList<>();
        if (!hasStrayed) {
            rows.forEach((row, use) -> values.addAll(List.of(
                    row.table(),
                    row.column(),
                    row.value(),
                    String.join(",", use.names()),
                    String.valueOf(use.writes()))));
        }
        return server.run(before + questions.get(hasStrayed ? 0 : rows.size()) + after, values.toArray(String[]::new));
    }
}
