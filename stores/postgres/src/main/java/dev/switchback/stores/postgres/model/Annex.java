package dev.switchback.stores.postgres.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The tables, sequences and foreign keys that an amendment adds to a group's move. Each part extends the one of its name in the
 * {@link MoveSchema}.
 *
 * @param objects those that {@code create} makes
 * @param loneSequences the statements that make each one that no column owns, for an old disk that lacks it
 * @param remadeKeys those in {@code atContract} that take an earlier one's name
 */
public record Annex(
        int amendment,
        Map<String, String> wholeRows,
        List<String> objects,
        String create,
        String atContract,
        String guardOld,
        String unguardOld,
        List<MoveSchema.Sequence> sequences,
        List<PlannedFact> definitions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> loneSequences,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Alteration.Rule> remadeKeys) {
    /** One that 0.5 made has neither of the last two. */
    public Annex {
        wholeRows = new TreeMap<>(wholeRows);
        loneSequences = new TreeMap<>(Objects.requireNonNullElse(loneSequences, Map.of()));
        remadeKeys = Objects.requireNonNullElse(remadeKeys, List.of());
    }

    public List<String> tables() {
        return List.copyOf(wholeRows.keySet());
    }

    /** The tables and sequences that {@code create} makes. */
    public List<String> relations() {
        return Stream.concat(tables().stream(), sequences.stream().map(MoveSchema.Sequence::name))
                .toList();
    }

    /** Whether it accounts for a change of this table or object. */
    public boolean brings(String holder) {
        return objects.contains(holder);
    }

    public boolean bringsKey(Alteration.Rule rule) {
        return LateRule.in(atContract).stream().anyMatch(key -> key.is(rule.relation(), rule.name()));
    }
}
