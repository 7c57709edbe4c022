package dev.switchback.router.sql;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a new store offers for carrying a schema change. Its statements run as an {@link Entry}'s do, and take that one's pass last. */
public interface Deploys {
    /** Takes the text of a statement that is about to run. Gives one boolean: whether the transaction is a deploy. */
    String beforeSql();

    /** In a deploy, once that statement has run. */
    String afterSql();

    /** In the place of the seal. It gives a row for {@link #sealed}, or none if a savepoint has taken the deploy back. */
    String sealSql();

    Entry.Sealed sealed(List<byte @Nullable []> row);

    /** Takes a statement with {@code CONCURRENTLY}. If there is an index to build, it gives a row that begins with the index's name. */
    String planIndexSql();

    /** Empty once both stores have that row's index. */
    CompletableFuture<Optional<SqlRefusal>> buildIndex(List<byte @Nullable []> row);

    /** Takes that statement, the name if there is one, and no pass. Gives the statement that does the rest. */
    String inABlockSql();
}
