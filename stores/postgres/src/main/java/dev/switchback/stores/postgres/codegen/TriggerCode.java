package dev.switchback.stores.postgres.codegen;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Probe;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.catalog.Table.ForeignKey;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills in triggers.sql: the functions, and the triggers that call them. */
public final class TriggerCode {
    static final String STATEMENT = "FOR EACH STATEMENT";
    static final String ROW = "FOR EACH ROW";
    private static final String ANY_WRITE = "BEFORE INSERT OR UPDATE OR DELETE";

    private final Blueprint blueprint;
    private final Blueprint.@Nullable Migration migration;
    private final Scope scope;
    private final SoleLayoutCode sole;
    private final Trust trust;

    public TriggerCode(Blueprint blueprint) {
        this.blueprint = blueprint;
        this.migration = blueprint.migration();
        this.scope = blueprint.scope();
        this.sole = new SoleLayoutCode(blueprint);
        this.trust = new Trust(blueprint.keys().names());
    }

    String functions(Session session, LayoutCode layouts) {
        List<String> parts = new ArrayList<>(List.of(
                trust.functions(blueprint),
                scope.render("catalog/subscriptions#functions"),
                scope.render("codegen/written#next_batch")));
        parts.add(scope.with(
                        "rootKeyNames", Sql.textArray(blueprint.old().root().key()))
                .with(
                        "matches",
                        blueprint.keys().matches("t.", blueprint.old().root().key()))
                .render("codegen/written#lock_roots_first"));
        if (blueprint.move() == null) {
            parts.add(scope.render("codegen/unfenced#table"));
            parts.add(scope.with("unadmitted", scope.render("codegen/unfenced#unadmitted"))
                    .render("codegen/unfenced#outside_a_move"));
        }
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
        if (blueprint.next() != null) {
            parts.add(scope.render("codegen/triggers#refuse_truncate"));
        }
        if (migration != null) {
            parts.add(scope.render("codegen/triggers#guards"));
            if (!filledColumns().isEmpty()) {
                parts.add(fill(session, layouts, migration.next()));
            }
        }
        parts.add(new Arrivals(blueprint).functions(layouts));
        parts.add(new Keyless(blueprint).functions());
        parts.add(new MovedRows(blueprint).functions());
        parts.add(Spellings.functions(blueprint));
        parts.add(new Bypasses(blueprint).table());
        if (migration != null) {
            parts.add(new Bypasses(blueprint).functions());
        }
        parts.add(new LeastEpoch(blueprint).functions());
        parts.add(new Respellings(blueprint, layouts.form()).function());
        return String.join("\n", parts);
    }

    /** Creates or replaces every trigger. The tables must be locked. */
    public String triggers() {
        List<String> all =
                new ArrayList<>(List.of(new Arrivals(blueprint).triggers(), new Keyless(blueprint).triggers()));
        for (MappedTable table : blueprint.old().tables()) {
            all.add(afterWrites(table));
            if (blueprint.next() != null) {
                all.add(noTruncate(table));
            } else if (!table.equals(blueprint.old().root())) {
                all.add(trigger(table, "switchback_truncate", "AFTER TRUNCATE", STATEMENT, "true", "truncated()"));
            }
            if (migration != null) {
                all.add(beforeWrites(table));
                if (migration.attached() && !referencedColumns(table).isEmpty()) {
                    all.add(releases(table));
                }
            }
        }
        if (!filledColumns().isEmpty()) {
            String noneGiven = "(" + scope.render("codegen/written#gave_old_only") + ") IS NOT TRUE";
            all.add(trigger(
                    blueprint.old().root(),
                    "switchback_fill",
                    "BEFORE INSERT",
                    ROW,
                    "(" + leavesOut("NEW.") + " OR " + noneGiven + ") AND " + trust.notStoring(),
                    "fill()"));
        }
        for (MappedTable table : blueprint.newTables()) {
            all.add(noTruncate(table));
            // A trigger with transition tables costs each copied row even when it does not fire, so those come after
            // the copy.
            if (migration != null && migration.attached()) {
                all.add(afterWrites(table));
                all.add(beforeWrites(table));
            } else {
                all.add(trigger(table, "switchback_statement", ANY_WRITE, STATEMENT, trust.notStoring(), "closed()"));
                all.add(byRow(table, "closed()"));
            }
        }
        if (migration != null && migration.attached()) {
            blueprint.tables().forEach(table -> all.add(vetting(table)));
        }
        for (LateCheck check : LateCheck.of(blueprint)) {
            String name = "switchback_late_check_" + check.number();
            all.add(trigger(check.table(), name, "AFTER INSERT OR UPDATE", ROW, "true", check.call()));
        }
        for (KeyAction action : KeyAction.of(blueprint)) {
            String name = "0_switchback_action_" + action.number();
            all.add(trigger(action.parent(), name, "AFTER UPDATE OR DELETE", ROW, "true", action.call()));
        }
        return new Bypasses(blueprint)
                .around(String.join("\n", all)
                        + Partitions.of(scope, blueprint.tableNames()).cover());
    }

    /** Closes new tables in the transaction that creates them. {@link #triggers} replaces these triggers. */
    public static String closeUntilMirrored(Scope scope, List<String> newTables) {
        return scope.render("codegen/triggers#refuse_unmirrored") + "\n"
                + Sql.lines(
                        newTables,
                        table -> trigger(
                                scope.with("table", table),
                                "switchback_statement",
                                ANY_WRITE,
                                STATEMENT,
                                "true",
                                "refuse_unmirrored()"))
                + Partitions.of(scope, newTables).cover();
    }

    private String beforeWrites(MappedTable table) {
        return trigger(table, "switchback_statement", ANY_WRITE, STATEMENT, trust.notStoring(), "begin_statement()");
    }

    private String afterWrites(MappedTable table) {
        String general = WrittenCode.name(blueprint, table, false);
        String ofRow = WrittenCode.name(blueprint, table, true);
        MovedRows moved = new MovedRows(blueprint);
        return Sql.join(
                        "",
                        List.of(Event.values()),
                        event -> afterStatement(
                                table, "switchback_", event, sole.applies() ? sole.functionOf(table, event) : general))
                + byRow(table, ofRow + "()")
                + moved.following(table)
                + Sql.join("", MovedRows.EVENTS, event -> moved.byRow(table, "switchback_", event, ofRow));
    }

    /** Their names sort after those of {@link #afterWrites}. */
    private String vetting(MappedTable table) {
        String prefix = "switchback_vet_";
        Bypasses bypasses = new Bypasses(blueprint);
        return Sql.join(
                        "",
                        List.of(Event.values()),
                        event -> afterStatement(table, prefix, event, bypasses.vetting(table, event, false)))
                + Sql.join(
                        "",
                        MovedRows.EVENTS,
                        event -> new MovedRows(blueprint)
                                .byRow(table, prefix, event, bypasses.vetting(table, event, true)));
    }

    private String afterStatement(MappedTable table, String prefix, Event event, String function) {
        return trigger(
                table,
                prefix + event.word(),
                "AFTER " + event,
                event.referencing() + " " + STATEMENT,
                trust.notStoring(),
                function + "()");
    }

    /** For the writes that fire none of the table's statement triggers. */
    private String byRow(MappedTable table, String function) {
        String unseen = scope.with("tableName", Sql.literal(table.name()))
                .fill("${code}.passes_statement_triggers(${tableName})");
        return trigger(table, "switchback_unseen", "AFTER INSERT OR UPDATE OR DELETE", ROW, unseen, function)
                + inLaterPartitions(table, function);
    }

    /** The one kind of trigger that a partition has from its first moment. partitions.sql takes over from it. */
    private String inLaterPartitions(MappedTable table, String function) {
        return table.table().partitioned()
                ? trigger(
                        table, "switchback_row", "AFTER INSERT OR UPDATE OR DELETE", ROW, trust.notStoring(), function)
                : "";
    }

    private String noTruncate(MappedTable table) {
        return trigger(table, "switchback_truncate", "BEFORE TRUNCATE", STATEMENT, "true", "refuse_truncate()");
    }

    private String releases(MappedTable table) {
        String function = "release_" + blueprint.numberOf(table) + "()";
        String changed = Sql.join(
                " OR ",
                referencedColumns(table),
                name -> "OLD.%s IS DISTINCT FROM NEW.%1$s".formatted(Sql.identifier(name)));
        return trigger(table, "0_switchback_release_deleted", "AFTER DELETE", ROW, "true", function)
                + trigger(table, "0_switchback_release_changed", "AFTER UPDATE", ROW, changed, function);
    }

    private String trigger(
            MappedTable table, String name, String event, String level, String condition, String function) {
        return trigger(scopeOf(table), name, event, level, condition, function);
    }

    /** ALWAYS, because session_replication_role = replica would skip it otherwise. */
    static String trigger(Scope ofTable, String name, String event, String level, String condition, String function) {
        Scope filled = ofTable.with("name", Sql.identifier(name))
                .with("event", event)
                .with("scope", level)
                .with("condition", condition)
                .with("function", function);
        return filled.render("codegen/triggers#trigger")
                + filled.fill("\nALTER TABLE ${table} ENABLE ALWAYS TRIGGER ${name};\n");
    }

    private String release(LayoutCode layouts, MappedTable table) {
        return StoreCode.storing(scopeOf(table))
                .with("key", keyOf(table, "OLD"))
                .with("isRoot", table.equals(blueprint.old().root()))
                .with("isReferredTo", Sql.join(" OR ", keysTo(table), key -> refersToOldRow(layouts, table, key)))
                .with(
                        "deletes",
                        Sql.lines(
                                blueprint.newTables().reversed(),
                                each -> layouts.scopeOf(each).render("codegen/triggers#release_rows")))
                .render("codegen/triggers#release");
    }

    private String refersToOldRow(LayoutCode layouts, MappedTable parent, ForeignKey key) {
        return layouts.scopeOf(blueprint.tables().get(blueprint.tableNames().indexOf(key.table())))
                .with("oldRow", blueprint.pins().rows(parent, "(SELECT OLD.*)"))
                .with("columns", Sql.columns("t.", key.columns()))
                .with("parentColumns", Sql.columns("o.", key.parentColumns()))
                .render("codegen/triggers#refers_to_old_row");
    }

    /** A condition: the column holds something other than what an insert that left it out would give. */
    public static String isNotDefault(String prefix, Column column) {
        String value = column.defaultValue() == null || column.defaultValue().contains("nextval(")
                ? "NULL"
                : column.defaultValue();
        return "%s::text IS DISTINCT FROM (%s)::%s::text"
                .formatted(
                        prefix + column.quoted(),
                        value,
                        column.baseType().equals("numeric") ? column.type() : column.baseType());
    }

    /** A condition: the row {@code t} holds something of its own in a column that only the old layout has. */
    static String givesOldOnly(Blueprint blueprint, MappedTable table) {
        return Sql.join(" OR ", blueprint.oldOnlyColumns(table), column -> isNotDefault("t.", column));
    }

    private String leavesOut(String prefix) {
        return Sql.join(" OR ", filledColumns(), column -> prefix + column.quoted() + " IS NULL");
    }

    private String fill(Session session, LayoutCode layouts, Mapping next) {
        MappedTable root = blueprint.old().root();
        String schema = root.table().schema();
        String query = new Probe(session, blueprint.keys().names(), "record", next.query()).unqualified(schema);
        Pins pins = blueprint.pins();
        String row = pins.rows(root, "(SELECT NEW.*)");
        List<MappedTable> read = next.tables().stream()
                .filter(table -> table.table().schema().equals(schema))
                .toList();
        return scope.with(
                        "tables",
                        Sql.list(
                                read,
                                table -> "%s AS NOT MATERIALIZED (SELECT %s FROM %s t)"
                                        .formatted(
                                                Sql.identifier(table.table().shortName()),
                                                Sql.columns("", Pins.namesOf(table)),
                                                table.name().equals(root.name()) ? row : pins.table(table))))
                .with("path", SearchPath.followedBy(session, schema))
                .with("loadOne", layouts.loadOneShown(query))
                .with("key", keyOf(root, "NEW"))
                .with("givesOldOnly", "(SELECT %s FROM %s t)".formatted(givesOldOnly(blueprint, root), row))
                .with("leavesOut", "SELECT %s FROM %s t".formatted(leavesOut("t."), row))
                .with(
                        "assignments",
                        Sql.lines(
                                filledColumns(),
                                column -> scope.with("column", column.quoted())
                                        .with("columnName", Sql.literal(column.name()))
                                        .with("place", root.table().columns().indexOf(column) + 1)
                                        .with("row", row)
                                        .render("codegen/triggers#fill_column")))
                .render("codegen/triggers#fill");
    }

    /** An expression: the key of a row trigger's OLD or NEW. */
    private String keyOf(MappedTable table, String row) {
        return "(SELECT %s FROM %s t)"
                .formatted(
                        blueprint.keys().of("t.", table.key()), blueprint.pins().rows(table, "(SELECT " + row + ".*)"));
    }

    /** The kept root's old-only columns that an insert must give. */
    public List<Column> filledColumns() {
        MappedTable root = blueprint.old().root();
        return blueprint.isDropped(root) || root.source() != TableSpec.Source.COLUMNS
                ? List.of()
                : blueprint.oldOnlyColumns(root).stream()
                        .filter(column -> column.notNull() && column.defaultValue() == null)
                        .toList();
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

    private Scope scopeOf(MappedTable table) {
        return scope.with("table", table.name()).with("n", blueprint.numberOf(table));
    }
}
