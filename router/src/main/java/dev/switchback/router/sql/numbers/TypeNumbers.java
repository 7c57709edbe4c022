package dev.switchback.router.sql.numbers;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.protocol.routing.TypeNumbering;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.wire.PortErrors;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A session's use of its store's {@link TypeNumbering}. */
public final class TypeNumbers {
    private static final int FIRST_USER_OID = 16384;
    private static final int BYTES_PER_TYPE = 64;

    /** Some drivers load every table's row type on each connection. */
    private static final int MOST_MET = 1000;

    // What a RowDescription has of each column, between its table and its type, and after that.
    private static final int BYTES_OF_PLACE = 2;
    private static final int BYTES_AFTER_TYPE = 8;

    private static final String UNLISTED = "";
    private static final Pattern DUMPS_FIRST_QUESTION = Pattern.compile("SELECT x\\.tableoid, x\\.oid, x\\.extname,");

    /** The name of each of the user's types that the client has been shown, by the number shown. */
    private final Map<Integer, String> met = new HashMap<>(0);

    private final TableNumbers tables;
    private final NumbersInRows rows = new NumbersInRows(this);
    private Map<Integer, String> names = Map.of();
    private @Nullable Entry entry;
    private boolean isDumping;

    public TypeNumbers(Map<String, String> login) {
        tables = new TableNumbers(login);
    }

    public TableNumbers tables() {
        return tables;
    }

    public NumbersInRows rows() {
        return rows;
    }

    /** After a mere login nothing has been {@code entered}. */
    public void arrive(Destination store, @Nullable Entry entered) {
        names = store.typeNames();
        entry = entered;
        rows.endResult();
    }

    /** After a change of server. An agent takes the numbers there before each handoff, but cannot before a detach. */
    public void requireSameNumbers() {
        if (met.isEmpty()) {
            return;
        }
        Map<String, Integer> here =
                names.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey, Math::max));
        met.forEach((shown, name) -> {
            if (here.containsKey(name) && !name.equals(names.get(toServer(shown)))) {
                throw new WireException(PortErrors.cannotFollow("a type's number that is another there"));
            }
        });
    }

    /** pg_dump joins all the catalogs in its own memory, and keeps no number. So its one transaction gets the store's own. */
    public void noteQuery(CharSequence sql) {
        isDumping |= !changeNothing() && DUMPS_FIRST_QUESTION.matcher(sql).lookingAt();
    }

    public void noteNoTransaction() {
        isDumping = false;
        rows.forgetPortals();
    }

    private TypeNumbering numbering() {
        return entry == null || isDumping ? TypeNumbering.OWN : entry.typeNumbering();
    }

    public boolean changeNothing() {
        return numbering().changesNothing();
    }

    public int heldBytes() {
        return met.size() * BYTES_PER_TYPE + tables.heldBytes() + rows.heldBytes();
    }

    /** A store lists all but its tables' rows, as they were when a session last entered it. */
    public boolean isListed(int own) {
        return names.containsKey(own);
    }

    /** Whether the binary form of this type may have others' numbers in it. */
    boolean mayHoldNumbers(int own) {
        return isUsers(own)
                ? !isListed(own) || (entry != null && entry.isContainer(own))
                : NumbersInRows.ANONYMOUS_RECORDS.contains(own);
    }

    int toServer(int shown) {
        return numbering().own(shown);
    }

    /** Ends the session if a number that may or may not mean a type would have to be changed if it did. */
    void requireNoType(int shown) {
        if (met.containsKey(shown) && toServer(shown) != shown) {
            throw PortErrors.ending(
                    SqlState.ADMIN_SHUTDOWN,
                    "the type that was shown as " + Integer.toUnsignedString(shown)
                            + " has another number in this store, and this statement does not tell whether it means"
                            + " that type; connect again, and cast the number to regtype or to regclass");
        }
    }

    public int toClient(int own) {
        if (!isUsers(own)) {
            return own;
        }
        int shown = numbering().shown(own);
        if (met.size() < MOST_MET) {
            met.put(shown, names.getOrDefault(own, UNLISTED));
        }
        return shown;
    }

    /** For the number of any object in the catalogs. One counter gives out all of a server's, so a type's is no other object's. */
    int toClientIfType(int own) {
        return numbering().hasMoved(own) || isListed(own) ? toClient(own) : own;
    }

    /** Rewrites a RowDescription or a ParameterDescription in place. */
    public void toClient(char type, ByteBuf body) {
        boolean ofRows = type == Backend.ROW_DESCRIPTION;
        if (ofRows) {
            rows.noteDescription(body.duplicate());
        }
        for (int left = Wire.readCount(body); left > 0; left--) {
            if (ofRows) {
                Wire.skipText(body).setInt(body.readerIndex(), tables.toClient(Wire.readInt(body)));
                body.skipBytes(BYTES_OF_PLACE);
            }
            body.setInt(body.readerIndex(), toClient(Wire.readInt(body)));
            body.skipBytes(ofRows ? BYTES_AFTER_TYPE : 0);
        }
    }

    public static boolean isUsers(int oid) {
        return Integer.compareUnsigned(oid, FIRST_USER_OID) >= 0;
    }
}
