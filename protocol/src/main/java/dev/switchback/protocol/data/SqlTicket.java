package dev.switchback.protocol.data;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What a shard gives an SQL transaction that begins while its records are kept in two stores. Until the ticket has been
 * settled, nothing that the transaction read or wrote may be shown or acknowledged.
 *
 * <p>The transaction's first statement is {@link #beginStatement}. Its parameter is the placement value of the records
 * that it will use, as text, or null for all of this server's. It holds the fence until the transaction ends, and
 * returns a ticket as JSON, or null if there is nothing to settle. It fails with {@link #NOT_AUTHORITY} if this server is
 * not open as the authority for all of them. So does a write to any other record that it is not the authority for.
 *
 * @param layout the authority
 * @param mark counts the writes that had been undone when the transaction began
 * @param undoable this store's writes may yet be undone. The transaction's last statement is then {@link #readsStandStatement}.
 * @param onlyForWriters the other store is a search index, which can undo nothing, so a transaction that wrote nothing needs no settling
 */
public record SqlTicket(LayoutId layout, long mark, List<Part> parts, boolean undoable, boolean onlyForWriters) {
    /** An SQLSTATE. The transaction had no effect, and may be tried again, perhaps on the other store. */
    public static final String NOT_AUTHORITY = "SB421";

    /** An SQLSTATE of {@link #beginStatement}: the placement value belongs on another shard of this store. */
    public static final String WRONG_SHARD = "SB400";

    /** A setting that lasts until the commit: the other datasets in a move that the transaction has written, as by a cascade. */
    public static final String REACHED = "switchback.reached";

    /** A setting that {@link #beginStatement} may make: the names, with commas between them, of others that must last until the commit. */
    public static final String KEPT = "switchback.kept";

    /**
     * One link.
     *
     * @param epochs one for each slice; 0 for a slice that is not this server's to serve
     */
    public record Part(int shard, List<Epoch> epochs) {}

    public static String beginStatement(String dataset) {
        return function(dataset, "begin(?)");
    }

    /**
     * Takes the placement value and the mark. It fails with 40001 if the transaction writes, and may have read a write that has been
     * undone. It returns false if the server cannot tell: the transaction must then be settled as a reader before it commits.
     */
    public static String readsStandStatement(String dataset) {
        return function(dataset, "reads_stand(?, ?)");
    }

    /** For a transaction whose wait for a synchronous standby was cancelled. Others then show its writes only once a standby has them. */
    public static String doubtStatement(String dataset, long transactionId) {
        return function(dataset, "doubt(" + transactionId + ")");
    }

    /** For a transaction that has committed with this in {@link #REACHED}. It fails unless both stores of each soon have its writes. */
    public static String awaitCarriedStatement(String reached, long transactionId) {
        return Arrays.stream(reached.split(",", -1))
                .map(schema -> quoted(schema) + ".await_carried(" + transactionId + ")")
                .collect(Collectors.joining(", ", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SELECT ", ""));
    }

    /** An expression that has its transaction's commit wait for the synchronous standbys. It is also the function's signature. */
    public static String awaitStandbysCall(String dataset) {
        return qualified(dataset, "await_standbys()");
    }

    private static String function(String dataset, String call) {
        return "SELECT " + qualified(dataset, call);
    }

    private static String qualified(String dataset, String call) {
        return quoted("switchbacksql_" + dataset) + "." + call;
    }

    private static String quoted(String name) {
        return "\"" + name.replace("\"", "\"\"") + "\"";
    }
}
