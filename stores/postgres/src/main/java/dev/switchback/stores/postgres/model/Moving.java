package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.jdbc.Place;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The move that a server takes part in, as it stores it.
 *
 * @param layout the layout that the move added, as it was called when the server was given its structures
 * @param objects what the move created in the new store
 * @param strays a condition: the tables hold rows that belong to no record
 * @param annexed the structures, with the tables that amendments have added to a group
 */
public record Moving(
        int format,
        boolean isOld,
        LayoutId layout,
        String structures,
        List<CatalogChange.Added> objects,
        String strays,
        @Nullable String annexed) {
    /** As far as the move's end needs it. */
    public MoveSchema transplant() {
        return MoveSchema.of(annexed == null ? structures : annexed);
    }

    public static Optional<Moving> read(Session session, Names names) {
        if (!session.hasSchema(names.move())) {
            return Optional.empty();
        }
        StoredSchema.ofMove(names).format(session);
        return Optional.of(session.records(
                        "SELECT *, obj_description(tableoid, 'pg_class') AS annexed FROM " + names.move() + ".move",
                        Moving.class)
                .getFirst());
    }

    /** The old store is on a disk from a move that has since been removed, and started again with another design. */
    public boolean isOfAnEarlierMoveThan(Move move) {
        return isOld
                && move.isOld()
                && layout.value() < move.layout().id().value()
                && !structures.equals(move.design().structures());
    }

    public boolean isLeftOverBefore(LayoutId later) {
        return !isOld && layout.value() < later.value();
    }

    /** The new ends of the moves before this one. */
    public record Before(LayoutId later) implements Place.Leftovers {
        @Override
        public boolean areAllThatIsIn(Session session, Names names) {
            return read(session, names)
                    .filter(moving -> moving.isLeftOverBefore(later))
                    .isPresent();
        }
    }
}
