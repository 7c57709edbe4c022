package dev.switchback.protocol.operator;

import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@code to} of a plan that does what an ALTER TABLE would. {@code POST} a {@link Request} to {@link #PATH} for it.
 *
 * @param found present if the request named no dataset
 */
public record PlanDraft(
        String store,
        List<String> keep,
        List<String> dropAtContract,
        String create,
        List<TableSpec> tables,
        @Nullable String record,
        @Nullable Found found) {
    public static final String PATH = "/v1/plans/draft";

    /** The last release's agents send no {@code dropAtContract}. */
    public PlanDraft {
        dropAtContract = Objects.requireNonNullElse(dropAtContract, List.of());
    }

    /**
     * {@code alter} is one statement or several.
     *
     * @param dataset absent if it is to be found from the statements
     * @param store where to look for it; by default the only one, or else {@code main}
     */
    public record Request(
            @Nullable String dataset,
            String alter,
            @Nullable String store) {
        public Request(String dataset, String alter) {
            this(dataset, alter, null);
        }
    }

    /** The same, as a controller puts it to an agent once the dataset is known. */
    public record Question(StoreSpec store, Layout layout, Request request) {
        public static final String PATH = "/v1/inspect/draft";

        public String dataset() {
            return Objects.requireNonNull(request.dataset());
        }
    }

    /** Asks an agent which dataset the statements are about. {@code adopted} has the store's datasets by name. */
    public record Search(StoreSpec store, Map<String, Layout> adopted, String alter) {
        public static final String PATH = "/v1/inspect/draft-dataset";
    }

    /**
     * The answer to a {@link Search}.
     *
     * @param alter the statements, and then those that give each referring column its key's new type
     * @param notes on referring tables that cannot be in the dataset
     */
    public record Found(DatasetSpec dataset, boolean adopted, String alter, List<String> notes) {}

    public PlanDraft of(Found dataset) {
        return new PlanDraft(store, keep, dropAtContract, create, tables, record, dataset);
    }
}
