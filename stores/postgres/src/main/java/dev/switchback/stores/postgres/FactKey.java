package dev.switchback.stores.postgres;

import java.util.List;

/** What tells one fact from every other. */
record FactKey(String holder, String kind, String name) {
    private static final List<String> OF_THE_HOLDER_ITSELF =
            List.of("function", "procedure", "type", "sequence", "table", "view", "schema", "collation");

    boolean isRule() {
        return kind.equals("constraint") || kind.equals("index");
    }

    boolean isOfAColumn() {
        return List.of("default of", "NOT NULL on", "identity of", "expression of")
                .contains(kind);
    }

    boolean isTheHolder() {
        return OF_THE_HOLDER_ITSELF.contains(kind);
    }

    String label() {
        if (isTheHolder()) {
            return "the " + kind + " " + holder;
        }
        return "the " + (kind + " " + name).strip()
                + (kind.equals("comment on")
                        ? ""
                        : (kind.contains(" of") || kind.contains(" for") ? " in " : " of ") + holder);
    }
}
