package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import java.util.List;
import java.util.function.Function;

/** How records are read from a dataset's tables and stored in them. A move's functions know the tables only through this. */
public sealed interface RecordCode permits LayoutCode, GroupCode {
    static RecordCode of(Blueprint blueprint) {
        return blueprint.isOfAGroup() ? new GroupCode(blueprint) : new LayoutCode(blueprint);
    }

    RecordForm form();

    /** Among them are {@code load_old}, {@code keys_between}, {@code lock_roots}, {@code fitting} and {@code cut_keys}. */
    String functions();

    /** The function {@code store_exactly}. */
    String storeExactly();

    /** An expression: the tables that may hold rows of {@code _keys}, as {@code regclass[]}. */
    String tablesOfKeys();

    /** A query over the records {@code t} with keys in ({@code _after}, {@code _upto}]. The tail continues its WHERE. */
    String recordsBetween(String select, String tail);

    /** A query for the key in that range that {@code _skip} others precede. */
    String keyAfterSkip();

    /** A query for each key that any row in that range has. */
    String everyKey();

    /** Statements that return the keys in that range whose rows are not those of {@code _records}, as just read. */
    String driftOfRange(Function<List<String>, String> tailForKey);

    /** Statements that return those of {@code _keys} whose rows are not those of {@code _records}. */
    String driftOfKeys();

    /** Statements that insert the rows of {@code _records}, where the tables hold none of them. */
    String inserts();

    /** The arguments of a {@code jsonb_build_object} that holds every row of the record {@code k}. */
    String everyRow();
}
