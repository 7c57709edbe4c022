package dev.switchback.router;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.RecordResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies that hold several records. Each record goes out as the very text that the store gave. */
final class RecordBodies {
    static final String EPOCH = "Switchback-Epoch";
    static final String LAYOUT = "Switchback-Layout";

    private RecordBodies() {}

    record Page(List<Listed> records, @Nullable String next) {}

    /** It has an {@code error} in the place of a record that no reply can hold. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Listed(
            List<String> key,
            Version version,
            @JsonRawValue @Nullable String record,
            @Nullable String error) {}

    record BatchResults(List<BatchResult> results) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record BatchResult(
            int status,
            Version version,
            @JsonRawValue @Nullable String record) {}

    static int statusOf(RecordResult result) {
        return switch (result.outcome()) {
            case FOUND, UPDATED -> 200;
            case CREATED -> 201;
            case DELETED -> 204;
            case TOO_LARGE, NOT_UNICODE, PASSED, UNREADABLE ->
                throw new IllegalArgumentException(result.outcome() + " outside a list");
        };
    }
}
