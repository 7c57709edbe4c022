package dev.switchback.protocol;

/** The texts of {@link Blocker#next} that the controllers act on. One that is not known to them is only shown. */
public final class Remedies {
    /** Of a move's {@code schema_changed}, if partitions were added and nothing else. */
    public static final String AMENDED_UNASKED = "wait for the controllers to amend it, or run amend";

    /** Of {@code differences}, if writes may have gone past our triggers in the old tables alone. */
    public static final String REPAIR_FROM_OLD =
            "our triggers on the old tables were off or changed, so run repair --from old";

    /** The same for the new tables. */
    public static final String REPAIR_FROM_NEW =
            "our triggers on the new tables were off or changed, so run repair --from new";

    /** The same for both. */
    public static final String REPAIR_FROM_EITHER =
            "our triggers were off or changed in both layouts, so find out which is right, and run repair --from old or --from new";

    private Remedies() {}
}
