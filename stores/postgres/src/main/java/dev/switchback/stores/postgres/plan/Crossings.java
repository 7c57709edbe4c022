package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Remarks;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Says what becomes of each thing that ties the moving tables to what stays. */
record Crossings(Remarks remarks) {
    private static final String CODE = "crossing";
    static final String NO_CANARY = "no_canary";

    private enum Kind {
        FOREIGN_KEY,
        VIEW,
        OTHER
    }

    private record Dependent(Kind kind, String label, String table) {}

    private record Routine(String identity, String body, boolean forTriggers, List<String> triggers) {}

    void outgoingKey(Attachment key) {
        remarks.warn(
                CODE,
                "the " + key.label() + " points at " + key.parent()
                        + ", which stays. It is not carried over: the old store enforces it until contract, and nothing does afterwards"
                        + (key.cascades()
                                ? ". A change in " + key.parent()
                                        + " that cascades through it fails for slices that are cut over"
                                : ""),
                key.cascades()
                        ? "have the application check it, and change the dependent records itself first"
                        : "have the application check it before contract");
    }

    void keyAcrossShards(Attachment key) {
        remarks.warn(
                CODE,
                "the " + key.label() + " joins records that may land on different shards. It is not carried over:"
                        + " the old store enforces it until contract, and nothing does afterwards",
                "have the application check it before contract");
    }

    void actionAcrossSlices(Attachment key) {
        remarks.warn(
                NO_CANARY,
                "the " + key.label() + " has an action that changes other records, so there can be no canary:"
                        + " a write would fail whenever it reached one that the other store serves",
                "cut over all at once, with no --percent");
    }

    void outgoingTrigger(Attachment trigger, List<String> tables) {
        remarks.warn(
                CODE,
                "the " + trigger.label() + " uses " + String.join(", ", tables)
                        + ", which the new store will not have. It is not carried over, and ends at contract",
                "until then it fires in the old store for writes to either store, and must not change the row; move its work into the application");
    }

    /** What stays and depends on the moving tables, or names them. */
    void incoming(Session session, Definitions definitions, List<Table> moved, List<Definition> carried) {
        String[] names = moved.stream()
                .flatMap(table -> definitions.withPartitions(table.name()).stream())
                .toArray(String[]::new);
        Set<String> labels = carried.stream().map(Definition::label).collect(Collectors.toSet());
        session.records(Definitions.template().render("plan/survey#dependents"), Dependent.class, (Object) names)
                .forEach(dependent -> warnOf(dependent, labels.contains(dependent.label())));
        String[] words = moved.stream().map(Table::shortName).toArray(String[]::new);
        for (Routine routine : session.records(
                Definitions.template().render("plan/survey#functions_naming"), Routine.class, names, words)) {
            String tables = definitions.mentioned(SqlText.mentions(routine.body()), null).stream()
                    .map(Definition::identity)
                    .filter(List.of(names)::contains)
                    .sorted()
                    .collect(Collectors.joining(", "));
            if (tables.isEmpty()) {
                continue;
            }
            routine.triggers()
                    .forEach(trigger -> remarks.warn(
                            CODE,
                            "the trigger " + trigger + " stays, and uses " + tables
                                    + ". Its writes there fail for slices that are cut over, and it fails altogether after contract",
                            "move its work into the application before cutover"));
            if (!routine.forTriggers() && !labels.contains("function " + routine.identity())) {
                remarks.note("The function " + routine.identity() + " names " + tables
                        + ". It stays in the old store, where it fails after contract.");
            }
        }
    }

    private void warnOf(Dependent dependent, boolean carried) {
        String subject = "the " + dependent.label() + (carried ? " is copied, but also stays" : " stays");
        switch (dependent.kind()) {
            case FOREIGN_KEY ->
                remarks.warn(
                        CODE,
                        subject + ", and points at " + dependent.table()
                                + ". The old store enforces it for writes to either store, and it blocks contract",
                        "drop it before contract");
            case VIEW ->
                remarks.warn(
                        CODE,
                        subject + ", and reads " + dependent.table()
                                + ". It goes on reading the old store's copy, which is kept current, and it blocks contract",
                        "drop it before contract; the plan's create can make it in the new store");
            case OTHER ->
                remarks.warn(
                        CODE,
                        subject + ", and depends on " + dependent.table() + ", so it blocks contract",
                        "drop it from the old store before contract");
        }
    }
}
