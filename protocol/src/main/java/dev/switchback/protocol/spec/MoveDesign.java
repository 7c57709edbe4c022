package dev.switchback.protocol.spec;

import dev.switchback.protocol.Blocker;
import org.jspecify.annotations.Nullable;

/**
 * How a dataset will stand in another store. It is worked out once, when the plan is inspected, so that every agent
 * builds the same thing and none needs the old store's catalog to do so.
 *
 * @param slicing in the new store
 * @param structures in the store driver's own format
 * @param noCanary why the two stores may not both serve, if they may not; an earlier release did not say
 * @param portOnly SQL that bypasses the port may not write the old store. A move that an earlier release began lets it.
 * @param surveyed its triggers have been proved harmless, or declared so. No earlier release asked for that.
 */
public record MoveDesign(
        Slicing slicing, String structures, @Nullable Blocker noCanary, boolean portOnly, boolean surveyed) {
    public MoveDesign(Slicing slicing, String structures, @Nullable Blocker noCanary) {
        this(slicing, structures, noCanary, false, true);
    }

    public MoveDesign under(DirectSql terms) {
        return new MoveDesign(slicing, structures, noCanary, !terms.allow(), surveyed);
    }

    /** Once its triggers have been looked at again. A doubt that was found earlier stands. */
    public MoveDesign resurveyed(@Nullable Blocker doubt) {
        return new MoveDesign(slicing, structures, doubt == null ? noCanary : doubt, portOnly, true);
    }

    public MoveDesign(Slicing slicing, String structures) {
        this(slicing, structures, null);
    }
}
