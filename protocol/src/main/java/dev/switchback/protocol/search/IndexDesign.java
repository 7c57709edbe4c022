package dev.switchback.protocol.search;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What inspecting an index plan found.
 *
 * @param adopted the concrete index that {@link IndexPlan#existing} names
 * @param versionBase no document of it has a higher {@code _version}; 0 for a new index
 * @param predecessor absent for a first layout, and for a rebuild that 0.6 began
 * @param scansWholeShards false for a layout that 0.6 began, whose agents may have done their parts of a round by other slices
 */
public record IndexDesign(
        @Nullable String adopted,
        long versionBase,
        @Nullable Predecessor predecessor,
        boolean scansWholeShards) {
    /**
     * The layout that served when a rebuild began.
     *
     * @param carriedSettings those of its settings that the new layout gets beside the plan's, as JSON
     * @param traits a hash of each setting and each parameter of its mappings, by which a later change is told
     * @param planned the same of the new layout, as its plan made it. Absent if 0.7 began the rebuild.
     */
    public record Predecessor(
            String carriedSettings,
            List<Integer> traits,
            @Nullable List<Integer> planned) {}

    public IndexDesign(@Nullable String adopted, long versionBase, @Nullable Predecessor predecessor) {
        this(adopted, versionBase, predecessor, true);
    }

    public IndexDesign(@Nullable String adopted, long versionBase) {
        this(adopted, versionBase, null);
    }
}
