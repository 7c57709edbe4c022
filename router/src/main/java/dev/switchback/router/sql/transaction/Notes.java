package dev.switchback.router.sql.transaction;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.wire.PortErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** What a server's notices have told the port about one transaction: above all, what must settle after its commit. */
public final class Notes {
    /** The class of SQLSTATEs that our functions raise. */
    private static final String OWN_CLASS = "SB";

    private static final String WROTE = "SB001";
    private static final int MOST = 1000;

    /** A settlement covers all earlier commits, so of notes that differ only in this, one will do. */
    private static final Pattern TRANSACTION_ID = Pattern.compile("\"transaction\" ?: ?\\d+");

    private final List<String> writes = new ArrayList<>(0);
    private boolean standbysMayLackIt;

    /** Says whether the notice is the port's, and not for the client. */
    public boolean take(Diagnostic notice) {
        standbysMayLackIt |= notice.tellsOfCancelledWait();
        if (isOfWrite(notice) && writes.stream().noneMatch(known -> isAlike(known, notice.message()))) {
            if (writes.size() == MOST || notice.message().length() > MOST) {
                throw PortErrors.ending(
                        SqlState.PROGRAM_LIMIT_EXCEEDED, "the transaction raised " + WROTE + " too often");
            }
            writes.add(notice.message());
        }
        return isOurs(notice);
    }

    /** Whether no write has to settle. */
    boolean isEmpty() {
        return writes.isEmpty();
    }

    List<String> ofWrites() {
        return List.copyOf(writes);
    }

    /** Its commit's wait for them was cancelled. */
    boolean standbysMayLackIt() {
        return standbysMayLackIt;
    }

    /** An application may use the same class. */
    static boolean isOurs(Diagnostic notice) {
        return isOfWrite(notice)
                || (notice.code().startsWith(OWN_CLASS) && notice.message().startsWith("switchback: "));
    }

    private static boolean isOfWrite(Diagnostic notice) {
        return notice.is(WROTE) && notice.message().startsWith("{\"dataset\"");
    }

    private static boolean isAlike(String one, String other) {
        return subjectOf(one).equals(subjectOf(other));
    }

    private static String subjectOf(String note) {
        return TRANSACTION_ID.matcher(note).replaceFirst("");
    }
}
