package dev.switchback.router.sql.text;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The little that the port knows of a stretch of SQL: one statement that begins or ends a transaction, or all between two.
 *
 * @param tag of a BEGIN, or of the savepoint's statement with which it begins, as the server would name that
 * @param modes of a BEGIN or a SET TRANSACTION, such as {@code isolation level serializable}
 * @param mustPrecedeSnapshot it takes a lock, or sets how its transaction reads
 * @param changesSession running it may change what the session takes to its next server
 * @param callsFunction its text shows a call that may do more than read
 * @param onlyCounts it is all plain writes, which give no rows
 * @param onlyMovesCursors it is all FETCH, MOVE and CLOSE
 * @param settingParameters the numbers of the parameters that name a setting which it makes
 * @param deallocates the prepared statements that it drops, or {@link #ALL}
 * @param executes the prepared statements that it runs
 * @param prepares if it is a PREPARE, which always comes by itself
 */
public record Statement(
        Kind kind,
        String tag,
        List<String> modes,
        boolean mustPrecedeSnapshot,
        boolean changesSession,
        boolean callsFunction,
        boolean onlyCounts,
        boolean onlyMovesCursors,
        List<Integer> settingParameters,
        List<String> deallocates,
        List<String> executes,
        List<SavepointStep> savepoints,
        @Nullable SqlPrepare prepares) {
    /** No prepared statement that SQL can name has an empty name. */
    public static final String ALL = "";

    public static final Statement READ = of(Kind.READ);

    public enum Kind {
        /** It takes a snapshot, and most likely writes nothing. */
        READ,
        /** It takes a snapshot. */
        WRITE,
        /** Nothing may be sent behind it, since the server may take that for its data. */
        COPY,
        /** It touches no rows, and cannot run in a transaction block. */
        BARE,
        /** It touches no rows. Sent alone outside a block, it must find none, to fail or warn as it would. */
        SETUP,
        /** One DEALLOCATE, and nothing else. */
        DEALLOCATE,
        OTHER,
        BEGIN,
        COMMIT,
        ROLLBACK,
        COMMIT_AND_CHAIN,
        ROLLBACK_AND_CHAIN,
        /** A whole simple query, ahead of its pieces. See {@code SyntaxCheck}. */
        SCRIPT,
        /** It would end the transaction in a way that the port cannot see through. */
        UNSUPPORTED;

        /** The port does these itself, so a server never sees them. */
        public boolean isControl() {
            return this == BEGIN || endsBlock() || this == UNSUPPORTED;
        }

        public boolean endsBlock() {
            return this == COMMIT || this == ROLLBACK || chains();
        }

        public boolean commits() {
            return this == COMMIT || this == COMMIT_AND_CHAIN;
        }

        boolean chains() {
            return this == COMMIT_AND_CHAIN || this == ROLLBACK_AND_CHAIN;
        }

        public boolean mayTouchRows() {
            return this != BARE && this != SETUP && this != DEALLOCATE;
        }

        public boolean takesSnapshot() {
            return this == READ || this == WRITE;
        }
    }

    public boolean isAboutSavepoint() {
        return kind != Kind.BEGIN && !tag.isEmpty();
    }

    public static Statement of(Kind kind) {
        return plain(kind, "", List.of(), false);
    }

    /** The protocol's call of a function by its number. */
    public static Statement ofCall(boolean changesSession) {
        return plain(Kind.OTHER, "", List.of(), changesSession);
    }

    static Statement ofBegin(String tag, List<String> modes) {
        return plain(Kind.BEGIN, tag, modes, false);
    }

    private static Statement plain(Kind kind, String tag, List<String> modes, boolean changesSession) {
        return new Statement(
                kind,
                tag,
                modes,
                false,
                changesSession,
                false,
                false,
                false,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                null);
    }
}
