package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.TextlessValues;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Fills in move_added.sql, which gives the values in an added column their second copy before {@code amend}. */
public record AddedCode(Blueprint blueprint) {
    private static final String TEMPLATES = "move/move_added#";
    private static final int RECORDS_AT_ONCE = 200;

    /** For a store that has just been given an amendment's columns. An earlier release's functions have kept nothing. */
    public static void takeUpKeptValues(Session session, Names names, List<String> droppedColumns) {
        if (!session.hasRelation(names.code() + ".added_columns")) {
            return;
        }
        String takeUp = names.template().render(TEMPLATES + "take_up");
        Optional<List<String>> last = Optional.empty();
        do {
            last = session.query(
                            takeUp,
                            row -> Optional.ofNullable(Parcels.texts(row, 1)),
                            Parcels.parameters(last.orElse(null), RECORDS_AT_ONCE, droppedColumns))
                    .getFirst();
        } while (last.isPresent());
    }

    /** The origins of the columns that this shard of a move has dropped from the dataset's tables, or may have. */
    public static List<String> droppedColumns(Session session, Names names, boolean isOld, int shard) {
        return session.texts(Stream.of(".unusable_origins", ".dropped_origins")
                .map(view -> names.code() + view)
                .filter(session::hasRelation)
                .findFirst()
                .map(view -> "TABLE " + view + " ORDER BY 1")
                .orElseGet(() -> withOrigin(names.template(), isOld, shard).get("droppedColumns")));
    }

    /** The amendment's columns that have been dropped and added again since this disk's time, so that it has their dropped values. */
    public static List<String> remadeColumns(Session session, Names names, Alteration alteration) {
        if (alteration.droppedColumns().isEmpty() || !session.hasRelation(names.code() + ".seen_origins")) {
            return List.of();
        }
        List<String> amended = alteration.columns().stream()
                .map(added -> added.table() + " " + added.column().name())
                .toList();
        return session.texts(
                names.template().render(TEMPLATES + "remade_columns"),
                Parcels.parameters(amended, alteration.droppedColumns()));
    }

    /** The statement that keeps those for a dump. */
    public static String noteDroppedColumns(Names names, Move move) {
        return withOrigin(names.template(), move.isOld(), move.shard()).render(TEMPLATES + "note_dropped");
    }

    private static SqlTemplate withOrigin(SqlTemplate template, boolean isOld, int shard) {
        String server = Sql.literal((isOld ? "old " : "new ") + shard);
        SqlTemplate withOrigin =
                template.with("origin", template.with("server", server).render(TEMPLATES + "origin"));
        return withOrigin.with("droppedColumns", withOrigin.render(TEMPLATES + "dropped_columns"));
    }

    String functions(SqlTemplate template) {
        Keys keys = blueprint.keys();
        Move move = Objects.requireNonNull(blueprint.move());
        String widths = blueprint.isOfAGroup()
                ? template.render(TEMPLATES + "widths_in_a_group")
                : "(VALUES " + Sql.list(blueprint.tables(), AddedCode::widthOf) + ")";
        SqlTemplate comparing = TextlessValues.about(template, "ARRAY(SELECT relation FROM wider)");
        return withOrigin(StoreCode.storing(comparing), move.isOld(), move.shard())
                .with(
                        "mayHaveGainedDoubtful",
                        template.with("widths", widths).render(TEMPLATES + "may_have_gained_doubtful"))
                .with("knownColumns", Sql.list(blueprint.tables(), this::knownOf))
                .with(
                        "mayBeWider",
                        blueprint.isOfAGroup() ? template.render("codegen/record/group#may_be_wider") : "true")
                .with(
                        "sharingKeys",
                        Sql.textArray(blueprint.tables().stream()
                                .filter(MappedTable::sharesKeys)
                                .map(MappedTable::name)
                                .toList()))
                .with("keyOfKept", Sql.columns("_kept.", keys.parts()))
                .with(
                        "addedBetween",
                        keys.between(
                                "t.*",
                                keys.names().move() + ".added",
                                keys.parts(),
                                "ORDER BY " + Sql.columns("t.", keys.parts()) + " LIMIT _size"))
                .render(TEMPLATES + "functions");
    }

    private static String widthOf(MappedTable table) {
        return "(%s, %d)"
                .formatted(Sql.literal(table.name()), table.table().columns().size());
    }

    private String knownOf(MappedTable table) {
        List<String> columns = Table.names(table.table().columns());
        String matches = blueprint.isOfAGroup()
                ? "k.k1 = " + Sql.literal(table.name()) + " AND "
                        + new RowKey(blueprint.keys().names(), table).matches()
                : blueprint.keys().matches("t.", table.key());
        return "(%s, %s, %s, %s, %s)"
                .formatted(
                        Sql.literal(table.name()),
                        Sql.textArray(table.key()),
                        Sql.textArray(table.sharesKeys() ? columns : table.identity()),
                        Sql.textArray(columns),
                        Sql.literal(matches));
    }

    /** A condition that the planner turns into a constant. */
    String hasAddedColumns() {
        return blueprint
                .template()
                .with("scans", blueprint.pins().scans(blueprint.tables()))
                .fill("(${code}.has_added_columns() AND (true OR EXISTS (${scans})))");
    }
}
