package dev.switchback.protocol.search;

import dev.switchback.protocol.LayoutId;

/**
 * One concrete index.
 *
 * @param id from the dataset's counter, so a layout that is attached again has another
 */
public record IndexLayout(LayoutId id, IndexPlan plan, IndexDesign design) {

    /** That of the migration which added it. */
    public String name() {
        return plan.migration();
    }

    public String concreteIndex() {
        return design.adopted() != null ? design.adopted() : plan.index() + "-" + id;
    }
}
