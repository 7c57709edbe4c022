package dev.switchback.protocol.spec;

import dev.switchback.protocol.Blocker;
import org.jspecify.annotations.Nullable;

/**
 * How a dataset will stand in another store. It is worked out once, when the plan is inspected, so that every agent
 * builds the same thing and none needs the old store's catalog to do so.
 *
 * @param slicing in the new store
 * @param structures in the store driver's own format
 * @param noCanary why the two stores may not both serve, if they may not
 * @param portOnly SQL that bypasses the port may not write the old store
 */
public record MoveDesign(
        Slicing slicing, String structures, @Nullable Blocker noCanary, boolean portOnly) {
    public MoveDesign(Slicing slicing, String structures, @Nullable Blocker noCanary) {
        this(slicing, structures, noCanary, false);
    }

    public MoveDesign under(DirectSql terms) {
        return new MoveDesign(slicing, structures, noCanary, !terms.allow());
    }

    /** Once its triggers have been looked at again. A doubt that was found earlier stands. */
    public MoveDesign resurveyed(@Nullable Blocker doubt) {
        return new MoveDesign(slicing, structures, doubt == null ? noCanary : doubt, portOnly);
    }

    public MoveDesign(Slicing slicing, String structures) {
        this(slicing, structures, null);
    }
}
