package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.ExtensionRows;
import dev.switchback.stores.postgres.catalog.GuardedLocks;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.CommitCode;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.blueprint.SessionPins;
import dev.switchback.stores.postgres.codegen.capture.LatePosts;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.codegen.serve.OneRecordCode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import dev.switchback.stores.postgres.jdbc.OtherMoves;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Locale;

/** Fills in the templates of a move's functions. */
public record MoveCode(Blueprint blueprint, Move move, RecordCode records) {

    private static final String IN_LINK = " AND link = _link";

    /** The most that one transaction may write in the new store until contract, since it travels in one parcel. */
    private static final int UNIT_RECORDS = 20_000;

    private static final int UNIT_BYTES = 16 << 20;

    public static final String LIMITS = String.format(
            Locale.ROOT,
            "From cutover until contract the schema may not change, and a transaction may write or truncate %,d rows of %d MB in all,"
                    + " so roll back for those, and cut over again. Other SQL waits while a large one is carried over.",
            UNIT_RECORDS,
            UNIT_BYTES >> 20);

    /** The most entries of the old store's outbox that travel together. More go by a deposit. */
    private static final int TIED_ENTRIES = 2_000;

    /** The largest record that SQL may leave in the old store. An agent with the usual heap can read twice that. */
    private static final int RECORD_BYTES = 32 << 20;

    /** The most that the steps of an SQL transaction may take. Its further statements land as their sum. */
    private static final int STEP_BYTES = 8 << 20;

    /** The tables must be locked. */
    public static String onActivation(Names names) {
        return names.template()
                        .with(
                                "dropUnused",
                                DeferredDrops.ifAllowed(
                                        names.template().fill("DROP TABLE IF EXISTS ${move}.undone, ${move}.refused;")))
                        .render("move/move_outbox#on_activation")
                + "\n"
                + names.template()
                        .with("earlierBacklogs", Sql.literal(names.oldCode() + ".backlogs"))
                        .render("move/move_deposits#on_activation")
                + "\n" + names.template().render("move/move_slots#on_activation");
    }

    public String fences() {
        return new GuardedLocks(blueprint.keys().names()).ofLinks(move.ownLinks())
                + "\n" + blueprint.template().render("move/move_fences#functions")
                + "\n" + new SequenceCode(blueprint, move).functions()
                + "\n" + blueprint.template().render("move/move_alone#functions")
                + "\n"
                + blueprint
                        .template()
                        .with("views", new SqlTemplate().render("move/move_refreshes#views"))
                        .render("move/move_refreshes#functions")
                + (blueprint.isOfAGroup() ? "\n" + outsiders() : "");
    }

    private String outsiders() {
        return blueprint
                .template()
                .with("movesWhole", WholeDatabase.isHeldBy(blueprint.old().layout()))
                .with("ofExtensions", ExtensionRows.query())
                .render("move/move_outsiders#functions");
    }

    public String functions() {
        return String.join(
                "\n",
                records.storeExactly(),
                outbox(),
                records instanceof LayoutCode layouts ? ownParcels(layouts) : "",
                new LateKeyCode(blueprint).functions(move),
                Sql.lines(LateCheck.of(blueprint), check -> check.function(template())),
                ranges(),
                withLoads(template())
                        .with("openLoads", template().render("shard/way_back#open_loads"))
                        .with("wasUnwatched", withLoads(template()).render("move/move_loads#was_unwatched"))
                        .render("move/move_loads#functions"),
                StagingCopyCode.functions(template(), blueprint.keys().names(), move),
                template().with("hasRecordApi", !blueprint.isOfAGroup()).render("move/move_warming#functions"));
    }

    /** Adds the queries of move_loads.sql. */
    public static SqlTemplate withLoads(SqlTemplate names) {
        SqlTemplate marks = UntriggeredWrites.withSides(names);
        return marks.with("uncarried", marks.render("move/move_loads#uncarried"))
                .with("hasEvidence", marks.render("move/move_loads#has_evidence"))
                .with("wasServing", marks.render("move/move_loads#was_serving"));
    }

    /** Adds that query of move_riders.sql. */
    public static SqlTemplate withMovesBeside(SqlTemplate names) {
        return names.with("movesBeside", names.render("move/move_riders#moves_beside"));
    }

    private String outbox() {
        // The subquery has the names looked up once for a statement, and not for each of its rows.
        SqlTemplate template = template()
                .with("tables", "(SELECT " + MappedTable.asOids(blueprint.tables()) + ")::regclass[]")
                .with(
                        "systemClasses",
                        Sql.textArray(Errors.SYSTEM_CLASSES.stream().sorted().toList()))
                .with("unitRecords", UNIT_RECORDS)
                .with("unitBytes", UNIT_BYTES)
                .with("tiedEntries", TIED_ENTRIES)
                .with("stepBytes", STEP_BYTES)
                .with("recordBytes", RECORD_BYTES)
                .with("wroteMore", FurtherRecords.CODE)
                .with("reachedCode", Sql.literal(OtherMoves.CODE))
                .with("movesWhole", WholeDatabase.isHeldBy(blueprint.old().layout()))
                .with("isGroup", blueprint.isOfAGroup())
                .with(
                        "landShort",
                        template()
                                .fill(
                                        blueprint.isOfAGroup()
                                                ? "${code}.land_images(_link, ARRAY[_parcel])"
                                                : "CASE WHEN _parcel.units IS NULL THEN ${code}.land_lone(_link, _parcel) END"))
                .with(
                        "storeShort",
                        blueprint.isOfAGroup() && !move.isOld()
                                ? template().fill("${code}.store_images(_link, ARRAY[_parcel])")
                                : "false")
                .with("tablesOfKeys", records.tablesOfKeys())
                .with("keepsTables", blueprint.old().adopted())
                .with("mapsTables", move.layout().record() != null)
                .with("driftOfKeys", records.driftOfKeys());
        return LatePosts.added(template, template.get("code"), template.get("move"), "v")
                        .with("entries", template.render("move/move_outbox#entries"))
                        .render("move/move_outbox#functions")
                + "\n" + new AddedCode(blueprint).functions(template)
                + "\n"
                + template.with("latestEntry", template.render("move/move_packed#latest_entry"))
                        .render("move/move_packed#functions")
                + "\n" + template.render("move/move_effects#functions")
                + "\n" + template.render("move/move_deposits#functions")
                + "\n"
                + template.with("writersOfK", template.render("move/move_units#writers"))
                        .render("move/move_units#functions")
                + "\n" + template.render("move/move_steps#functions")
                + "\n" + template.render("move/move_landing#functions")
                + "\n" + template.render("move/move_held_back#functions")
                + "\n" + template.render("move/move_hushing#functions")
                + "\n" + withMovesBeside(template).render("move/move_riders#functions")
                + "\n" + CommitCode.functions(template, blueprint, move.ownLinks())
                + "\n" + template.with("everyRow", records.everyRow()).render("move/move_partitions#functions")
                + (blueprint.isOfAGroup() ? "\n" + new ImageCode(blueprint, move).functions(template) : "");
    }

    private String ownParcels(LayoutCode layouts) {
        SqlTemplate template = template();
        boolean exact = layouts.form().exact();
        return StoreCode.exact(blueprint, layouts).ofOne("store_exactly_one") + "\n"
                + new OneRecordCode(blueprint, layouts.form())
                        .withUpdate(template)
                        .with("tablesOfKeys", layouts.tablesOfKeys())
                        .with("pinSession", new SessionPins(blueprint).ensure())
                        .with("hasAddedColumns", new AddedCode(blueprint).hasAddedColumns())
                        .with("moneyClause", exact ? "SET " + RecordForm.MONEY : "")
                        .with("pinMoney", exact ? "set_config('lc_monetary', 'C', true)" : "NULL")
                        .with("loadOld", layouts.loadOne(blueprint.pins().records(blueprint.old())))
                        .render("move/move_own#functions");
    }

    private String ranges() {
        Keys keys = blueprint.keys();
        Names names = keys.names();
        List<String> keyFields = keys.slicing().keyColumns();
        String record =
                "ROW(" + Sql.columns("t.", Table.names(blueprint.old().fields())) + ")::" + names.code() + ".record";
        PlainRowsCode plain = new PlainRowsCode(blueprint, move, records, template());
        PassCode pass = PassCode.ofLink(template(), "_link");
        SqlTemplate template = pass.withStatements("true")
                .with("rootKeyAfterSkip", records.keyAfterSkip())
                .with("versionKeyAfterSkip", keys.afterSkip(names.state() + ".versions", keys.parts()))
                .with("recordsBetween", records.recordsBetween(record, inLink(keyFields)))
                .with("versionsName", Sql.literal(names.state() + ".versions"))
                .with("hashOfT", hash())
                .with("chunkEndByOneScan", new ChunkEndCode(blueprint, records).statement(inLink(keyFields)))
                .with("hashesBetween", records.recordsBetween(hash(), inLink(keyFields)))
                .with("versionsBetween", keys.between("t.*", names.state() + ".versions", keys.parts(), ""))
                .with("keyOfR", Sql.columns("r.", keyFields))
                .with("keyOfV", Sql.columns("v.", keys.parts()))
                .with("inserts", records.inserts())
                .with("insertColumns", plain.insertion())
                .with("driftOfRange", records.driftOfRange(this::inLink))
                .with("everyKey", records.everyKey())
                .with("everyRow", records.everyRow())
                .with(
                        "differencesBetween",
                        keys.between("t.ctid", names.move() + ".differences", keys.parts(), IN_LINK))
                .with("misfitsBetween", keys.between("t.*", names.move() + ".misfits", keys.parts(), IN_LINK))
                .with("endLastRange", pass.endLastRange());
        String unread = template.with(
                        "fieldsAsText", Sql.list(blueprint.old().fields(), field -> field.quoted() + " text"))
                .render("move/move_unread#functions");
        return unread + "\n" + plain.functions() + "\n" + template.render("move/move_ranges#functions") + "\n"
                + template.render("move/move_tombstones#functions")
                + "\n" + template.render("move/move_journal#functions")
                + "\n" + template.render("move/move_lookout#functions")
                + "\n" + template.render("move/move_last_writes#functions") + "\n"
                + template.render("codegen/capture/unfenced#table")
                + "\n"
                + template.with("keyWidth", keys.parts().size()).render("codegen/capture/unfenced#in_a_move");
    }

    private SqlTemplate template() {
        return blueprint
                .template()
                .with("pinned", records.form().pinned(blueprint.template()))
                .with("isExact", records.form().exact())
                .with("rowsAreRecords", blueprint.rowsAreRecords());
    }

    /** Of the record {@code t}. Each field's text is hashed with the hash so far as its seed, which spares quoting them into one. */
    private String hash() {
        String hash = "0";
        for (Table.Column field : blueprint.old().fields()) {
            String value = "t." + field.quoted();
            // A cast may drop what the type's own output keeps, such as trailing blanks.
            String text = field.equalsExactly() ? "coalesce(" + value + "::text, '')" : "concat(" + value + ")";
            hash = "hashtextextended(%s COLLATE \"C\", %s # (%s IS NULL)::integer)".formatted(text, hash, value);
        }
        return hash;
    }

    /** A row with a null key is part of no record, and so of no link. */
    private String inLink(List<String> key) {
        String placement =
                "t." + Sql.identifier(key.get(blueprint.keys().slicing().column()));
        return "AND (" + Sql.columns("t.", key) + ") IS NOT NULL AND " + move.ownLinkOf(placement) + " = _link";
    }
}
