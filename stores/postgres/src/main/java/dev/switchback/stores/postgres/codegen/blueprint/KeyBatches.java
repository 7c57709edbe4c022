package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.catalog.Mapping;

/** Cuts the keys of a large statement into batches. */
public final class KeyBatches {
    /** How many records of one statement are mirrored at a time, which bounds the memory that it needs. */
    public static final int SIZE = 500;

    private KeyBatches() {}

    /** A query for arrays of the keys in that table or function, each of a bounded size. */
    public static String of(Blueprint blueprint, Mapping written, String keys) {
        return blueprint
                .template()
                .with("keys", keys)
                .with("batchSize", SIZE)
                .with("table", blueprint.pins().table(written.root()))
                .with("matches", blueprint.keys().matches("t.", written.root().key()))
                .render("codegen/mirror/mirror#batches");
    }
}
