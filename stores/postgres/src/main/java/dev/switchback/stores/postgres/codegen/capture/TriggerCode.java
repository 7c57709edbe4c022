package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.Triggers;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.record.GroupCode;
import dev.switchback.stores.postgres.codegen.record.GroupPlans;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills in triggers.sql: the functions, and the triggers that call them. */
public final class TriggerCode {
    private static final String NOTES_WRITES = "${code}.notes_writes()";

    private final Blueprint blueprint;
    private final Blueprint.@Nullable Migration migration;
    private final SqlTemplate template;
    private final SoleLayoutCode sole;
    private final TrustCode trust;
    private final GroupPlans groupPlans;

    public TriggerCode(Blueprint blueprint) {
        this.blueprint = blueprint;
        this.migration = blueprint.migration();
        this.template = blueprint.template();
        this.sole = new SoleLayoutCode(blueprint);
        this.groupPlans = new GroupPlans(blueprint);
        this.trust = new TrustCode(blueprint.keys().names());
    }

    public String functions(RecordCode records) {
        List<String> parts = new ArrayList<>(List.of(
                template.render("catalog/subscriptions#functions"),
                new Conditions(blueprint).functions(),
                TextlessValues.functions(blueprint)));
        if (blueprint.move() == null) {
            parts.add(template.render("codegen/capture/unfenced#table"));
            parts.add(template.with("unadmitted", template.render("codegen/capture/unfenced#unadmitted"))
                    .render("codegen/capture/unfenced#outside_a_move"));
        }
        parts.add(
                switch (records) {
                    case LayoutCode layouts -> ofEachTable(layouts);
                    case GroupCode group -> group.capturing();
                });
        if (blueprint.next() != null && !blueprint.isOfAGroup()) {
            parts.add(template.render("codegen/capture/triggers#refuse_truncate"));
        }
        return String.join("\n", parts);
    }

    private String ofEachTable(LayoutCode layouts) {
        List<String> parts = new ArrayList<>(List.of(template.render("codegen/capture/written#next_batch")));
        parts.add(template.with(
                        "rootKeyNames", Sql.textArray(blueprint.old().root().key()))
                .with(
                        "matches",
                        blueprint.keys().matches("t.", blueprint.old().root().key()))
                .render("codegen/capture/written#lock_roots_first"));
        parts.add(OwnShard.functions(blueprint));
        if (sole.applies()) {
            parts.add(sole.functions());
        }
        for (MappedTable table : blueprint.tables()) {
            parts.add(new WrittenCode(blueprint, layouts, table, true).function());
            if (!sole.applies()) {
                parts.add(new WrittenCode(blueprint, layouts, table, false).function());
            }
        }
        for (MappedTable table : blueprint.old().tables()) {
            if (!referencedColumns(table).isEmpty()) {
                parts.add(release(layouts, table));
            }
        }
        if (migration != null) {
            parts.add(template.render("codegen/capture/triggers#guards"));
        }
        return String.join("\n", parts);
    }

    public String triggers() {
        Move move = blueprint.move();
        List<String> all = new ArrayList<>();
        for (MappedTable table : blueprint.old().tables()) {
            all.add(afterWrites(table));
            if (blueprint.next() != null) {
                all.add(blueprint.isOfAGroup() ? aroundTruncate(table) : noTruncate(table));
            } else if (!blueprint.isOfAGroup() && !table.equals(blueprint.old().root())) {
                all.add(trigger(
                        table, "switchback_truncate", "AFTER TRUNCATE", Triggers.STATEMENT, "true", "truncated()"));
            }
            if (move != null && !move.isOld()) {
                all.add(markingStatements(table));
            }
            if (migration != null) {
                all.add(beforeWrites(table));
                if (migration.attached() && !referencedColumns(table).isEmpty()) {
                    all.add(releases(table));
                }
            }
        }
        all.add(new FillCode(blueprint).trigger());
        all.add(TextlessValues.triggers(blueprint));
        for (MappedTable table : blueprint.newTables()) {
            all.add(noTruncate(table));
            // A trigger with transition tables costs each copied row even when it does not fire, so those come after
            // the copy.
            if (migration != null && migration.attached()) {
                all.add(afterWrites(table));
                all.add(beforeWrites(table));
            } else {
                all.add(trigger(
                        table,
                        "switchback_statement",
                        Triggers.ANY_WRITE,
                        Triggers.STATEMENT,
                        trust.notStoring(),
                        "closed()"));
                all.add(byRow(table, "closed()"));
            }
        }
        if (migration != null && migration.attached()) {
            blueprint.tables().forEach(table -> all.add(vetting(table)));
        }
        return String.join("\n", all);
    }

    /** A trigger that fires after every row of these events. */
    public String afterEachRow(MappedTable table, String name, String events, String function) {
        return trigger(table, name, "AFTER " + events, Triggers.ROW, "true", function);
    }

    /** Closes new tables in the transaction that creates them. {@link #triggers} replaces these triggers. */
    public static String closeUntilMirrored(SqlTemplate template, List<String> newTables) {
        return template.render("codegen/capture/triggers#refuse_unmirrored") + "\n"
                + Sql.lines(
                        newTables,
                        table -> Triggers.create(
                                template.with("table", table),
                                "switchback_statement",
                                Triggers.ANY_WRITE,
                                Triggers.STATEMENT,
                                "true",
                                "refuse_unmirrored()"))
                + Partitions.of(template, newTables).cover();
    }

    private String markingStatements(MappedTable table) {
        String condition = template.render("move/move_steps#begins_a_statement");
        return template.with(
                        "create",
                        trigger(
                                table,
                                "switchback_statement",
                                Triggers.ANY_WRITE,
                                Triggers.STATEMENT,
                                condition,
                                "never_called()"))
                .render("move/move_steps#marking_statements");
    }

    private String beforeWrites(MappedTable table) {
        return trigger(
                table,
                "switchback_statement",
                Triggers.ANY_WRITE,
                Triggers.STATEMENT,
                trust.notStoring(),
                "begin_statement()");
    }

    private String afterWrites(MappedTable table) {
        String ofRow = blueprint.isOfAGroup() ? "row_written" : WrittenCode.name(blueprint, table, true);
        String arguments = argumentsOn(table);
        if (isAdoptedGroup() && !table.table().partitioned()) {
            // It hardly ever fires, so all that counts is how many conditions a statement has to ask.
            return trigger(
                    table,
                    "switchback_unseen",
                    "AFTER INSERT OR UPDATE OR DELETE",
                    Triggers.ROW,
                    template.fill(NOTES_WRITES),
                    ofRow + arguments);
        }
        String direct = Sql.join(
                        "",
                        List.of(TriggerEvent.values()),
                        event -> afterStatement(table, "switchback_", event, functionOf(table, event) + arguments))
                + byRow(table, ofRow + arguments);
        MovedRows moved = new MovedRows(blueprint);
        return !table.table().partitioned()
                ? direct
                : direct
                        + moved.following(table)
                        + moved.ofStrays(table, ofRow)
                        + Sql.join("", MovedRows.EVENTS, event -> moved.byRow(table, "switchback_", event, ofRow));
    }

    /** A partition's copy of a trigger has an argument of its own. */
    private String argumentsOn(MappedTable table) {
        return blueprint.isOfAGroup() && !table.table().partitioned() ? "(" + Sql.literal(table.name()) + ")" : "()";
    }

    private String aroundTruncate(MappedTable table) {
        String call = "truncating" + argumentsOn(table);
        return trigger(table, "switchback_truncate", "BEFORE TRUNCATE", Triggers.STATEMENT, "true", call)
                + trigger(table, "switchback_emptied", "AFTER TRUNCATE", Triggers.STATEMENT, "true", "emptied()");
    }

    private String functionOf(MappedTable table, TriggerEvent event) {
        if (blueprint.isOfAGroup()) {
            return groupPlans.functionOf(table);
        }
        return sole.applies() ? sole.functionOf(table, event) : WrittenCode.name(blueprint, table, false);
    }

    /** Their names sort after those of {@link #afterWrites}. */
    private String vetting(MappedTable table) {
        String prefix = "switchback_vet_";
        UntriggeredWrites bypasses = new UntriggeredWrites(blueprint);
        return Sql.join(
                        "",
                        List.of(TriggerEvent.values()),
                        event -> afterStatement(table, prefix, event, bypasses.vetting(table, event, false) + "()"))
                + Sql.join(
                        "",
                        MovedRows.EVENTS,
                        event -> new MovedRows(blueprint)
                                .byRow(table, prefix, event, bypasses.vetting(table, event, true)));
    }

    private String afterStatement(MappedTable table, String prefix, TriggerEvent event, String call) {
        return trigger(
                table,
                prefix + event.word(),
                "AFTER " + event,
                event.referencing() + " " + Triggers.STATEMENT,
                isAdoptedGroup() ? template.fill(NOTES_WRITES) : trust.notStoring(),
                call);
    }

    private boolean isAdoptedGroup() {
        return blueprint.isOfAGroup() && blueprint.move() == null;
    }

    /** For the writes that fire none of the table's statement triggers. */
    private String byRow(MappedTable table, String function) {
        return new Conditions(blueprint).unseenTriggers(table, function) + inLaterPartitions(table, function);
    }

    /** The one kind of trigger that a partition has from its first moment. partitions.sql takes over from it. */
    private String inLaterPartitions(MappedTable table, String function) {
        return table.table().partitioned()
                ? trigger(
                        table,
                        "switchback_row",
                        "AFTER INSERT OR UPDATE OR DELETE",
                        Triggers.ROW,
                        trust.notStoring(),
                        function)
                : "";
    }

    private String noTruncate(MappedTable table) {
        return trigger(
                table, "switchback_truncate", "BEFORE TRUNCATE", Triggers.STATEMENT, "true", "refuse_truncate()");
    }

    private String releases(MappedTable table) {
        String function = "release_" + blueprint.numberOf(table) + "()";
        String changed = Sql.join(
                " OR ",
                referencedColumns(table),
                name -> "OLD.%s IS DISTINCT FROM NEW.%1$s".formatted(Sql.identifier(name)));
        return trigger(table, "0_switchback_release_deleted", "AFTER DELETE", Triggers.ROW, "true", function)
                + trigger(table, "0_switchback_release_changed", "AFTER UPDATE", Triggers.ROW, changed, function);
    }

    private String trigger(
            MappedTable table, String name, String event, String level, String condition, String function) {
        return Triggers.create(scopeOf(table), name, event, level, condition, function);
    }

    private String release(LayoutCode layouts, MappedTable table) {
        return StoreCode.storing(scopeOf(table))
                .with("key", blueprint.pins().keyOf(table, "OLD"))
                .with("isRoot", table.equals(blueprint.old().root()))
                .with("isReferredTo", Sql.join(" OR ", keysTo(table), key -> refersToOldRow(layouts, table, key)))
                .with(
                        "deletes",
                        Sql.lines(
                                blueprint.newTables().reversed(),
                                each -> layouts.scopeOf(each).render("codegen/capture/triggers#release_rows")))
                .render("codegen/capture/triggers#release");
    }

    private String refersToOldRow(LayoutCode layouts, MappedTable parent, ForeignKey key) {
        return layouts.scopeOf(blueprint.tables().get(blueprint.tableNames().indexOf(key.table())))
                .with("oldRow", blueprint.pins().rows(parent, "(SELECT OLD.*)"))
                .with("columns", Sql.columns("t.", key.columns()))
                .with("parentColumns", Sql.columns("o.", key.parentColumns()))
                .render("codegen/capture/triggers#refers_to_old_row");
    }

    /** The new tables' foreign keys that point at an old table. */
    private List<ForeignKey> keysTo(MappedTable table) {
        return migration == null
                ? List.of()
                : migration.expansion().heldBack().stream()
                        .filter(key -> key.parent().equals(table.name()))
                        .toList();
    }

    private List<String> referencedColumns(MappedTable table) {
        return keysTo(table).stream()
                .flatMap(key -> key.parentColumns().stream())
                .distinct()
                .toList();
    }

    private SqlTemplate scopeOf(MappedTable table) {
        return template.with("table", table.name()).with("n", blueprint.numberOf(table));
    }
}
