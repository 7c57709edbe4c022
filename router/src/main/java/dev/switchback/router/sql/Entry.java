package dev.switchback.router.sql;

import dev.switchback.protocol.routing.TypeNumbering;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a store's {@code enter} said. It holds for as long as the gate keeps its name.
 *
 * <p>Each call tries for as long as is useful, and always completes. A future that fails with {@link SqlRefusal} gives the
 * client that error. Any other failure means that the outcome is unknown.
 *
 * <p>The statements run in the client's session, under its role, search path and encoding. Their results are read in binary
 * form, so a column is {@code boolean}, {@code bytea}, or {@code text} in ASCII.
 */
public interface Entry {
    enum Mode {
        /** There is no move. A commit is settled only if the server says that it wrote, as it does under an index. */
        ALONE,
        /** The old store has the authority. It commits first, and the write is then settled. */
        OLD,
        /** The new store has the authority. It commits only once the old one has. */
        NEW
    }

    Mode mode();

    /** In a move: how often commits have come to the store without their notifications, since their holder had died or the other store served. */
    long silences();

    /** It names a move's old store, which no longer has the authority. So whatever it can still write stays behind. */
    boolean isLeftBehind();

    /** Whether this listed type is an array or a composite, whose binary form has other types' numbers. */
    boolean isContainer(int type);

    /** A statement to run at once, which gives one text for {@link #takeTypeNumbering}. Null if the router has that already. */
    @Nullable
    String typeNumberingSql();

    void takeTypeNumbering(String answer);

    TypeNumbering typeNumbering();

    /** The view that each transaction locks first, qualified and quoted. */
    String gate();

    /** In a move, the constraint that each transaction then names, which is gone once the store's answer has changed. */
    @Nullable
    String latch();

    /**
     * After a commit for which the server raised {@code SB001}. Completes once every copy has it.
     *
     * @param notes the message of each such notice
     * @param holdsNoRow none waits to be shown, so it need not wait for another's large transaction
     */
    CompletableFuture<?> settle(List<String> notes, boolean holdsNoRow);

    /** Before a commit for which there are such notes. It refuses one that could not be settled now, and so spares an unknown outcome. */
    CompletableFuture<?> mayCommit(List<String> notes);

    /**
     * A statement to send just before the commit, also of a transaction that only read, or null if none is needed. Its error is the client's.
     *
     * @param hasCause the transaction may have written, or the client may have chosen its isolation level
     */
    @Nullable
    String beforeCommitSql(boolean hasCause, boolean mayNotify);

    /** What makes up for that where a procedure commits by itself, or null. */
    @Nullable
    AroundProcedure aroundProcedure();

    /**
     * Two statements, each for a transaction of its own.
     *
     * @param before gives one text
     * @param after takes that, or nothing, as {@code $1}. It may write, and needs a fresh snapshot for each query.
     */
    record AroundProcedure(String before, String after) {}

    /**
     * Has the store's other readers wait for a commit that its synchronous standbys may lack.
     *
     * @param transactionId as {@link #beforeCommitSql} gave it
     */
    String doubtSql(long transactionId);

    Standbys standbys();

    /** Whether an agent has seen the standbys take all that this run of the shard's server had committed before the call. */
    CompletableFuture<Boolean> confirmByAgent(String shard, String run);

    /**
     * How to wait for the server's synchronous standbys.
     *
     * @param namesSql gives one text, which is empty if there are none. It takes no snapshot.
     * @param awaitSql has its transaction's commit wait as an acknowledged write's would, though it has written nothing
     * @param checkingType a domain over {@code boolean}, whose check does the same if any standby is named, or 0. As a parameter of a
     *     COMMIT it needs no statement of its own.
     */
    record Standbys(String namesSql, String awaitSql, int checkingType) {}

    /**
     * In {@link Mode#OLD}: gives one boolean, false if nothing that the session has read so far can be unsettled. It runs after
     * the client's query, in its transaction or just after it, and must never fail or wait.
     */
    String unsettledSql();

    /**
     * Expressions that tell the same more closely, but only inside the transaction. There are none where the store cannot. The nth is for
     * one that has read only n rows, each by a statement that names it. It takes five texts for each: the table, the column and the value
     * that pick the row, all the statements' names with commas between them, and whether one wrote.
     */
    default List<String> seenUnsettled() {
        return List.of();
    }

    /**
     * In {@link Mode#OLD}: true once all that had committed before this call has settled, and false if the new store is down.
     *
     * @param insists it then waits for a suspension, if one is on its way
     */
    CompletableFuture<Boolean> settleReads(boolean insists);

    /** In {@link Mode#OLD}: how to tell that a read needs no settling. */
    ReadChecks readChecks();

    /**
     * Four expressions. Each is true where the store has an earlier release's functions.
     *
     * @param metTable false if the open transaction has used no table that has an unsettled write
     * @param keepSpots notes what the open transaction has read, if that is serializable
     * @param metRow in the next transaction, which must be serializable too: false if that was no unsettled record
     * @param mayHaveEffect false if the SQL in {@code $1} does nothing but read, so that a second run would not show
     */
    record ReadChecks(String metTable, String keepSpots, String metRow, String mayHaveEffect) {
        public static final ReadChecks NONE = new ReadChecks("true", "true", "true", "$1::pg_catalog.text IS NOT NULL");
    }

    /** In {@link Mode#NEW}: ends once a read would show what became of each transaction that is sealed now. */
    CompletableFuture<?> outlastHolders();

    /** In {@link Mode#NEW}: whether the old store was still the new one's mirror at some moment after this call. */
    CompletableFuture<Boolean> vouch();

    Neighbourhood neighbours();

    /** In {@link Mode#NEW}: waits until no commit that has lost its holder is unfinished, or fails. It takes a snapshot. */
    String outwaitOrphansSql();

    /** The same, but it fails where that would wait. */
    String requireNoOrphansSql();

    /** In {@link Mode#NEW}: the store has deferred triggers, and no code that could tell if they ran under a savepoint. */
    boolean firesInTurns();

    /** In {@link Mode#NEW}: the transaction's last statement. It gives one row for {@link #sealed}. */
    String sealSql(boolean mayNotify);

    /** That statement's one parameter. It is a secret, and a client can read the text of its session's statements. */
    String sealPass();

    /** Null if the transaction has nothing to land, and may simply commit. */
    @Nullable
    Sealed sealed(List<byte @Nullable []> row);

    /** A transaction of the new store's that waits for the old store's word. */
    interface Sealed {
        /** The name under which it must be prepared before it lands, or null if it is held open. */
        @Nullable
        String prepareAs();

        /** Sent once. Empty if the old store has committed it, and otherwise why it never will. Failure is silence. */
        CompletableFuture<Optional<SqlRefusal>> land();

        /** After silence: the old store's decision, which is "no" for good if it had made none. */
        CompletableFuture<Optional<SqlRefusal>> decide();

        /** After a "yes": why the client must hear that the outcome is unknown although the transaction commits, if it must. */
        @Nullable
        String doubt();

        /** After a "no", and before the rollback of a held one: frees its slot. */
        String unsealSql();

        /** With no decision, and before a held one's session is left: has it keep its locks, for the sake of the server's other links. */
        default List<String> leavingSql() {
            return List.of();
        }
    }
}
