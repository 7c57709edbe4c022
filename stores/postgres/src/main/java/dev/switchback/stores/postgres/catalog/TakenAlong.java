package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;

/** Fills in taken_along.sql: the rows that no copy or comparison of these tables has seen, and that would go with them. */
public record TakenAlong(List<String> tables) {
    private record HalfDetached(String partition, String parent) {}

    /** A query of each such {@code partition}, and its {@code parent}. */
    public String halfDetached() {
        return template().render("catalog/taken_along#half_detached");
    }

    public Optional<Blocker> inTheWay(Session session) {
        return session.records(halfDetached(), HalfDetached.class).stream()
                .findFirst()
                .map(found -> Blocker.of(
                        "half_detached",
                        "the partition " + found.partition() + " is half detached, so no read of " + found.parent()
                                + " shows its rows, and yet it would be dropped with that table",
                        "run ALTER TABLE " + found.parent() + " DETACH PARTITION " + found.partition() + " FINALIZE"));
    }

    /** A statement to go before their DROP, which fails if there are any. */
    public String requireNothing() {
        return template().with("halfDetached", halfDetached()).render("catalog/taken_along#require_none_half_detached")
                + "\n";
    }

    /** The same for a DROP that cascades. */
    String requireNothingByCascade() {
        return requireNothing() + template().render("catalog/taken_along#require_no_other_rows") + "\n";
    }

    private SqlTemplate template() {
        return new SqlTemplate().with("tables", Sql.textArray(tables));
    }
}
