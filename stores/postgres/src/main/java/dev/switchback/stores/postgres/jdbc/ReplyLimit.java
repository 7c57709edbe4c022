package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.FairShare;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Bounds the memory that records take on their way out. A request's size says nothing about its reply's, so each call
 * is first allowed little. A lone request that needs more runs again, as one of a few in the whole process.
 * A shard that hangs cannot have all of those.
 */
public final class ReplyLimit {
    public static final int USUAL_BYTES = 1 << 20;
    public static final int MOST_BYTES = 9 << 20;
    public static final String MARKER = "switchback_reply_too_large";
    private static final String NO_ROOM = "switchback_no_room";
    private static final Pattern BYTES_WITH_NO_ROOM = Pattern.compile(NO_ROOM + " (\\d+)");
    private static final FairShare LARGE_CALLS = new FairShare(4, 3);

    private static volatile BooleanSupplier room = () -> true;

    private ReplyLimit() {}

    /** The heap is the process's, and so is this. */
    public static void shedUnless(BooleanSupplier hasRoom) {
        room = hasRoom;
    }

    /** A query of a function that returns results. Its first parameter is the bytes allowed. */
    public static String query(String call) {
        return new SqlTemplate().with("call", call).with("marker", MARKER).render("jdbc/replies#bounded");
    }

    /** {@code call} takes the bytes allowed. */
    public static <T> T within(Server owner, long expectedBytes, boolean oneRequest, LongFunction<T> call) {
        try {
            return call.apply(expectedBytes);
        } catch (StoreException e) {
            if (!oneRequest || !e.code().equals(StoreException.TOO_LARGE)) {
                throw e;
            }
        }
        awaitTurn(owner);
        try {
            return call.apply(Math.max(expectedBytes, MOST_BYTES));
        } finally {
            LARGE_CALLS.giveBack(owner, 1);
        }
    }

    /** SQL that gives the integer {@code number}, or fails if {@code bytes} are more than its parameter, which is for a {@link ByteBudget} to give. */
    public static String ifThereIsRoom(String bytes, String number) {
        return new SqlTemplate()
                .with("bytes", bytes)
                .with("number", number)
                .with("marker", NO_ROOM)
                .render("jdbc/replies#if_there_is_room");
    }

    static void requireRoom(SQLException failure) {
        Matcher needed = BYTES_WITH_NO_ROOM.matcher(String.valueOf(failure.getMessage()));
        // A function's error may quote anything that a user has written.
        ServerErrorMessage server = failure instanceof PSQLException psql ? psql.getServerErrorMessage() : null;
        if (server != null && server.getWhere() == null && needed.find()) {
            throw new ByteBudget.Exceeded(Long.parseLong(needed.group(1)));
        }
    }

    static boolean isExceededIn(ServerErrorMessage error) {
        return String.valueOf(error.getMessage()).contains(MARKER);
    }

    static StoreException exceeded() {
        return new StoreException(
                Kind.REJECTED,
                StoreException.TOO_LARGE,
                "the records of the reply are over the limit of " + MOST_BYTES + " bytes; nothing was changed",
                null);
    }

    private static void awaitTurn(Server owner) {
        try {
            if (LARGE_CALLS.tryTake(owner, 1, Duration.ofSeconds(1))) {
                if (room.getAsBoolean()) {
                    return;
                }
                LARGE_CALLS.giveBack(owner, 1);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        throw new StoreException(Kind.NOT_READY, "overloaded", "too many large records are on their way", null);
    }
}
