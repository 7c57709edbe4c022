package dev.switchback.protocol.orders;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Read-only questions that a controller puts to an agent, because only agents can reach the stores. */
public final class Inspection {
    private Inspection() {}

    /** Checks a dataset against every shard. The reply is its {@link Slicing}, or a 409 with blockers. */
    public record OfDataset(StoreSpec store, DatasetSpec dataset) {
        public static final String PATH = "/v1/inspect/dataset";
    }

    /** Rehearses a plan, which is a move if it has a {@code target}. The reply is a {@link PlanPreview}, or a 409 with blockers. */
    public record OfPlan(
            StoreSpec store,
            Slicing slicing,
            Layout layout,
            Plan plan,
            @Nullable StoreSpec target) {
        public static final String PATH = "/v1/inspect/plan";
    }

    /**
     * Finds what has been done to a migration's tables. The reply is {@link Amended}, or a 409 with blockers.
     *
     * @param next the new layout, as the plan has it
     * @param planGiven the operator has sent the plan again, and so vouches for the mapping
     * @param alter statements that widen columns
     */
    public record OfAmendment(
            StoreSpec store,
            Slicing slicing,
            Layout old,
            Layout next,
            Plan plan,
            boolean planGiven,
            @Nullable MoveOrders move,
            @Nullable Amendment earlier,
            @Nullable String alter) {
        public static final String PATH = "/v1/inspect/amendment";

        public OfAmendment after(Amendment later) {
            return new OfAmendment(store, slicing, old, next, plan, planGiven, move, later, alter);
        }
    }

    /** Checks that a detached move's new store may be attached again. The reply is an empty object, or a 409 with blockers. */
    public record OfReattach(
            String dataset,
            StoreSpec store,
            MoveOrders move,
            @Nullable Amendment amendment,
            @Nullable DirectSql directSql) {
        public static final String PATH = "/v1/inspect/reattach";

        /** Also asks for those who may have begun to bypass the port while the old store was alone. */
        public OfReattach under(DirectSql terms) {
            return new OfReattach(dataset, store, move, amendment, move.design().portOnly() ? terms : null);
        }

        public static OfReattach of(String dataset, StoreSpec store, MigrationOrders migration) {
            return new OfReattach(
                    dataset, store, Objects.requireNonNull(migration.move()), migration.amendment(), null);
        }
    }

    /**
     * An amendment that has been rehearsed.
     *
     * @param layout the new layout from now on
     * @param structures for the {@link Amendment}
     * @param changes what was found, in words
     * @param follows the number of the last amendment that it takes in, which restored controllers may lack; 0 from an earlier release
     * @param noCanary why a move's two stores may no longer both serve
     */
    public record Amended(
            Layout layout,
            String structures,
            List<String> changes,
            int follows,
            @Nullable Blocker noCanary) {
        public Amended(Layout layout, String structures, List<String> changes, int follows) {
            this(layout, structures, changes, follows, null);
        }
    }
}
