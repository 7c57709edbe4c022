package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * What a mapping reads besides its record. A change of that would alter its result with no write to notice, so
 * {@code plan} refuses it, and it blocks a migration in which it appears later.
 */
public record HiddenDependencies(Session session, Names names) {
    public static final String CODE = "hidden_dependency";
    public static final String NEXT =
            "compute it from the record alone: write the values into the query or the function, or keep them in the record";

    /** As reach.sql calls the purpose of the new layout's queries. */
    private static final String MAPPING = "mapping";

    Optional<Blocker> ofTheNewLayout() {
        return blocker(inFunctions(MAPPING));
    }

    public Optional<Blocker> ofDocuments(LayoutId layout) {
        return blocker(inFunctions(layout.toString()));
    }

    /** Once the functions for these queries have been made. */
    public void requireNoneInTheNewLayout(String queries) {
        List<String> hidden = new ArrayList<>(inFunctions(MAPPING));
        if (Facts.areKept(session, names)) {
            session.texts("SELECT 'query ' || " + names.code() + ".unsteadiness(?)", queries).stream()
                    .filter(Objects::nonNull)
                    .forEach(hidden::add);
        }
        requireNone(hidden);
    }

    public void requireNoneInDocuments(LayoutId layout) {
        requireNone(inFunctions(layout.toString()));
    }

    private static void requireNone(List<String> hidden) {
        blocker(hidden).ifPresent(blocker -> {
            throw new ProblemException(Problem.refused(List.of(blocker)));
        });
    }

    private List<String> inFunctions(String purpose) {
        return Facts.areKept(session, names)
                ? session.texts(names.template().render("shard/changes#hidden"), purpose)
                : List.of();
    }

    private static Optional<Blocker> blocker(List<String> hidden) {
        return hidden.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        CODE,
                        "the mapping can change with no write to its record, because the "
                                + String.join("; the ", hidden),
                        NEXT));
    }
}
