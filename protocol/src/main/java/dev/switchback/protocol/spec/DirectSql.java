package dev.switchback.protocol.spec;

import java.util.List;
import java.util.Objects;

/**
 * What a move's plan says of SQL that bypasses the routers' port. By default the old store refuses its writes.
 *
 * @param allow the old store takes them, and PostgreSQL acknowledges each some 25 ms before the new store has it. No application
 *     then needs a new connection string until cutover. It is off because the loss of the old disk loses those writes. Turn it on
 *     where the old store has a synchronous standby, or such a loss is acceptable. See journal/refusing-direct-sql.md.
 * @param writersGone those of the writers that {@code plan} names which now use the port, or no longer run
 */
public record DirectSql(boolean allow, List<String> writersGone) {
    public static final DirectSql REFUSED = new DirectSql(false, List.of());
    public static final DirectSql ALLOWED = new DirectSql(true, List.of());

    /** The code of the blockers that name such writers. */
    public static final String BLOCKER = "unwrapped_writers";

    public DirectSql {
        writersGone = Objects.requireNonNullElse(writersGone, List.of());
    }

    /** A role alone stands for each of its applications. */
    public boolean declaresGone(String writer) {
        return writersGone.stream().anyMatch(gone -> writer.equals(gone) || writer.startsWith(gone + " ("));
    }
}
