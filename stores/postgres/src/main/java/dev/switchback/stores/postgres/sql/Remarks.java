package dev.switchback.stores.postgres.sql;

import dev.switchback.protocol.Blocker;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The warnings and notes of a preview, each once, in the order in which they were found. */
public final class Remarks {
    private final Set<Blocker> warnings = new LinkedHashSet<>();
    private final Set<String> notes = new LinkedHashSet<>();

    public void warn(String code, String message, String next) {
        warnings.add(Blocker.of(code, message, next));
    }

    public void note(String note) {
        notes.add(note);
    }

    public void addAll(Remarks others) {
        warnings.addAll(others.warnings);
        notes.addAll(others.notes);
    }

    public List<Blocker> warnings() {
        return List.copyOf(warnings);
    }

    public List<String> notes() {
        return List.copyOf(notes);
    }
}
