package dev.switchback.stores.postgres.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The tables, sequences and foreign keys that an amendment adds to a group's move. Each part extends the one of its name in the
 * {@link MoveSchema}.
 *
 * @param objects those that {@code create} makes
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
        List<PlannedFact> definitions) {
    public Annex {
        wholeRows = new TreeMap<>(wholeRows);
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
