package dev.switchback.stores.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call to a store failed. The kind says whether it may have taken effect. */
public final class StoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The code of a {@code FAILED} call to a server that is read-only or full. */
    public static final String REFUSES_WRITES = "refuses_writes";

    /** The code of a {@code FAILED} landing in a restarted old store, which has kept the records that it can hold. */
    public static final String CANNOT_TAKE_BACK = "cannot_take_back";

    /** The code of a {@code LOST} landing that has stored all its records, and written a moving dataset that has not carried that. */
    public static final String OTHER_MOVE_BEHIND = "other_move_behind";

    /** The code of a {@code REJECTED} call whose reply would be too large. A group's requests may still fit one by one. */
    public static final String TOO_LARGE = "too_large";

    /** The code of a {@code NOT_READY} step that waits for the readmits of the server's other links. */
    public static final String OTHER_LINKS = "other_links";

    /** The code of a contract that waits until the new store feeds the dataset's indexes. */
    public static final String INDEX_FOLLOWING = "index_following";

    /** The code of an {@code UNREACHABLE} shard whose address leads to another shard. */
    public static final String WRONG_SHARD = "wrong_shard";

    /** The message of a {@code CONTENDED} group of writes that must be sent one by one. A code would not outlast a move's verdict. */
    public static final String UNSHAREABLE =
            "the tables' triggers or functions could tell that clients share a transaction, so each gets its own";

    /** The message of a write that a unique or exclusion rule of a move's old store has {@code REJECTED}. */
    public static final String CLASH =
            "the write does not fit the old store, where another record has one of its unique values";

    /** Only {@code LOST} may have taken effect. */
    public enum Kind {
        /** No connection could be had. */
        UNREACHABLE,
        /** The connection broke after the call was sent. */
        LOST,
        /** It gave way to another transaction. */
        CONTENDED,
        /** The shard waits for a readmit, or its functions were being replaced. */
        NOT_READY,
        /** The data is at fault, and would be again. */
        REJECTED,
        FAILED
    }

    private final Kind kind;
    private final String code;
    private final transient List<LockHolder> holders;
    private final @Nullable String writersMessage;

    public StoreException(Kind kind, String code, String message, @Nullable Throwable cause) {
        this(kind, code, message, cause, List.of(), null);
    }

    private StoreException(
            Kind kind,
            String code,
            String message,
            @Nullable Throwable cause,
            List<LockHolder> holders,
            @Nullable String writersMessage) {
        super(message, cause);
        this.kind = kind;
        this.code = code;
        this.holders = holders;
        this.writersMessage = writersMessage;
    }

    /** For a step that cannot go on until the stores, or later orders, have caught up. */
    public static StoreException notReady(String why) {
        return new StoreException(Kind.NOT_READY, "shard_not_ready", why, null);
    }

    public StoreException heldUpBy(List<LockHolder> others) {
        return new StoreException(kind, code, getMessage(), this, others, writersMessage);
    }

    /** For a caller that works on more than one shard. */
    public StoreException about(String shard) {
        return new StoreException(kind, code, shard + ": " + getMessage(), this, holders, writersMessage);
    }

    /** For what the user's own trigger says to whoever wrote. It may quote a record, so it is kept out of the message. */
    public StoreException tellingTheWriter(String words) {
        return new StoreException(kind, code, getMessage(), getCause(), holders, words);
    }

    /** Only for the reply to the request that failed: never for a log or a status. */
    public String writersMessage() {
        return Objects.requireNonNullElse(writersMessage, getMessage());
    }

    @Override
    public String getMessage() {
        return Objects.requireNonNull(super.getMessage());
    }

    public boolean isUnshareable() {
        return kind == Kind.CONTENDED && getMessage().equals(UNSHAREABLE);
    }

    public boolean isClash() {
        return kind == Kind.REJECTED && getMessage().equals(CLASH);
    }

    public Kind kind() {
        return kind;
    }

    /** A problem's code. */
    public String code() {
        return code;
    }

    /** For a {@code CONTENDED} step: who held the locks just after it gave up. */
    public List<LockHolder> holders() {
        return holders;
    }
}
