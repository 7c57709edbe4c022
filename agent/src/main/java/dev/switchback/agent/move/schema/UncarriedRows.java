package dev.switchback.agent.move.schema;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import java.util.Map;

/**
 * The tables that both stores must hold alike though no write to them travels, as an extension's. Nothing can give a restored store
 * their rows back, so it stays closed without them.
 */
public final class UncarriedRows {
    private final StorePair ends;

    /** These had one copy already, so they say nothing of a disk. */
    private volatile List<String> differedWhileServed = List.of();

    public UncarriedRows(StorePair ends) {
        this.ends = ends;
    }

    public void look() {
        try {
            List<String> found = differing();
            if (differedWhileServed.containsAll(found)
                    || ends.both().stream()
                            .allMatch(end ->
                                    end.fences().read().filter(Standing::valid).isPresent())) {
                differedWhileServed = found;
            }
        } catch (StoreException _) {
            // The last look stands, and the link's own says what is wrong.
        }
    }

    public void requireStillEqual() {
        List<String> lost = differing().stream()
                .filter(table -> !differedWhileServed.contains(table))
                .toList();
        if (!lost.isEmpty()) {
            throw ProblemException.refused(
                    "extension_rows",
                    "a server has restarted, and the stores now differ in " + String.join(", ", lost)
                            + ", which belongs to an extension and is not carried over",
                    "copy its rows to the store that was restored, and the link opens; or, if each may have its own, run COMMENT ON TABLE "
                            + lost.getFirst() + " IS 'switchback: stays' in both");
        }
    }

    private List<String> differing() {
        Map<String, String> inOld = ends.old().side().uncarriedRows();
        Map<String, String> inNew = inOld.isEmpty() ? inOld : ends.next().side().uncarriedRows();
        return inOld.entrySet().stream()
                .filter(table ->
                        !inNew.getOrDefault(table.getKey(), table.getValue()).equals(table.getValue()))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
