package dev.switchback.simulator.stores;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.util.List;

/** The simulated dataset: an integer key and one text. Each layout has values that only the other one can hold. */
public final class Items {
    public static final String DATASET = "items";
    public static final String MIGRATION = "change";
    public static final String OLD_STORE = "old";
    public static final String NEW_STORE = "new";
    public static final String OLD = "items";
    public static final String NEW = "things";
    public static final String ONLY_OLD = "misfit";
    public static final String ONLY_NEW = "wide";
    public static final Duration WINDOW = Duration.ofSeconds(2);

    private static final Placement PLACEMENT = new Placement("id", Placement.Rule.MODULO, List.of());

    public static final DatasetSpec SPEC = new DatasetSpec(DATASET, OLD_STORE, tables(OLD), PLACEMENT);

    private Items() {}

    public static Plan plan(boolean move, Duration detachAfter, WhenDown whenDown) {
        return new Plan(
                MIGRATION,
                DATASET,
                WINDOW,
                move ? NEW_STORE : OLD_STORE,
                List.of(),
                List.of(),
                create(NEW),
                tables(NEW),
                "SELECT * FROM " + NEW,
                null,
                null,
                move ? PLACEMENT : null,
                detachAfter,
                whenDown);
    }

    public static List<String> key(int id) {
        return List.of(Integer.toString(id));
    }

    public static int id(List<String> key) {
        return Integer.parseInt(key.getFirst());
    }

    public static String record(int id, String value) {
        return "{\"id\":" + id + ",\"v\":\"" + value + "\"}";
    }

    public static String valueOf(String record) {
        return Json.MAPPER.readTree(record).get("v").asString();
    }

    static String url(String server) {
        return "postgresql://" + server + "/db";
    }

    static String create(String table) {
        return "CREATE TABLE %s (id integer PRIMARY KEY, v text NOT NULL CHECK (v NOT LIKE '%s%%'))"
                .formatted(table, table.equals(OLD) ? ONLY_NEW : ONLY_OLD);
    }

    /** Null stands for no record, which every table can hold. */
    static boolean fits(String table, String value) {
        return value == null || !value.startsWith(table.equals(OLD) ? ONLY_NEW : ONLY_OLD);
    }

    private static List<TableSpec> tables(String name) {
        return List.of(new TableSpec(name, List.of("id"), TableSpec.Source.COLUMNS, null));
    }
}
