package dev.switchback.core.query;

import dev.switchback.core.state.Dataset;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a group of tables cannot do. */
public final class Groups {
    private Groups() {}

    /** {@code target} is null for a plan within the group's own store. */
    public static void requirePlainMove(Plan plan, @Nullable StoreSpec target) {
        if (target == null
                || !plan.keepsEverything()
                || !plan.dropAtContract().isEmpty()
                || Stream.of(plan.record(), plan.normalize(), plan.addToOld()).anyMatch(Objects::nonNull)) {
            throw refusal(plan.dataset(), "moves to another store as it is, and cannot be reshaped");
        } else if (target.shards().size() > 1 || plan.placement() != null) {
            throw refusal(plan.dataset(), "moves to a store of one shard, with no placement");
        }
    }

    /** Does nothing for any other dataset. */
    public static void refuse(Dataset dataset, String because) {
        if (dataset.layout().holdsAGroup()) {
            throw refusal(dataset.name(), because);
        }
    }

    private static ProblemException refusal(String dataset, String because) {
        return ProblemException.refused(
                "not_supported",
                dataset + " is a group, which " + because,
                "for that, release it, and adopt the tables with a record_key");
    }
}
