package dev.switchback.stores.postgres.model;

import java.util.List;

/** What tells one fact from every other. */
public record FactKey(String holder, String kind, String name) {
    private static final List<String> OF_THE_HOLDER_ITSELF =
            List.of("function", "procedure", "type", "sequence", "table", "view", "schema", "collation");

    public boolean isRule() {
        return kind.equals("constraint") || kind.equals("index");
    }

    public boolean isOfAColumn() {
        return List.of("default of", "NOT NULL on", "identity of", "expression of")
                .contains(kind);
    }

    boolean isTheHolder() {
        return OF_THE_HOLDER_ITSELF.contains(kind);
    }

    /** Every table has this fact, which lists whatever could hide its rows from us. */
    public boolean concernsHiddenRows() {
        return kind.equals("blind spots");
    }

    public String label() {
        if (concernsHiddenRows()) {
            return "the inheritance or row security of " + holder;
        }
        if (isTheHolder()) {
            return "the " + kind + " " + holder;
        }
        return "the " + (kind + " " + name).strip()
                + (kind.equals("comment on")
                        ? ""
                        : (kind.contains(" of") || kind.contains(" for") ? " in " : " of ") + holder);
    }
}
