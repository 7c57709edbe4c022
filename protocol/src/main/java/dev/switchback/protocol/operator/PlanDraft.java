package dev.switchback.protocol.operator;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;

/** The {@code to} of a plan that does what an ALTER TABLE would. {@code POST} a {@link Request} to {@link #PATH} for it. */
public record PlanDraft(String store, List<String> keep, String create, List<TableSpec> tables) {
    public static final String PATH = "/v1/plans/draft";

    /** {@code alter} is one statement or several. */
    public record Request(String dataset, String alter) {}

    /** The same, as a controller puts it to an agent. */
    public record Question(StoreSpec store, Layout layout, Request request) {
        public static final String PATH = "/v1/inspect/draft";
    }
}
