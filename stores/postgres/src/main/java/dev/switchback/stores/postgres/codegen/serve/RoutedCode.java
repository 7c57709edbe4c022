package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.codegen.mirror.PendingCode;
import dev.switchback.stores.postgres.codegen.record.Effects;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.StoreCode;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.Predicate;

/** Fills in routed.sql. */
public record RoutedCode(Blueprint blueprint, LayoutCode layouts) {
    public String functions() {
        Mapping old = blueprint.old();
        List<String> keyFields = blueprint.keys().slicing().keyColumns();
        Blueprint.Migration migration = blueprint.migration();
        boolean moving = blueprint.move() != null;
        SqlTemplate shared = shared().with("isPlain", new Effects(blueprint).isPlain())
                .with("goesAsASet", new Effects(blueprint).goesAsASet());
        SqlTemplate template = new PendingCode(blueprint)
                .aroundRequest(
                        deciding(
                                new UntriggeredWrites(blueprint).aroundRequest(shared, "_all"),
                                "k.",
                                "s.",
                                "k.epoch",
                                "k.asked",
                                shared.get("epochOfK")),
                        "_keys",
                        "_given");
        SqlTemplate ofRow = loadingByCall(template);
        SqlTemplate ofKey = new UntriggeredWrites(blueprint)
                .aroundRequest(shared.with("afterAsRead", asRead(shared, "_after")), "ARRAY[k]");
        return template.render("codegen/serve/requested#functions") + "\n"
                + template.with("leave", template.with("hasNoSetClause", false).render("codegen/serve/routed#leave"))
                        .with("keptChecks", old.adopted() ? arraysKept(keyFields) : mappedKept())
                        .with("tiesKept", StoreCode.ofOld(blueprint, layouts).tiesKept())
                        .with("storeRound", storeRound(blueprint, template, "_keys", "_given"))
                        .with(
                                "mirrorForward",
                                moving
                                        ? template.render("move/move_outbox#after_round")
                                        : migration == null
                                                ? ""
                                                : template.fill("_ignored := ${code}.mirror_forward(_keys, _records);"))
                        .with(
                                "afterMirror",
                                new PendingCode(blueprint).afterMirror(template, "codegen/serve/routed#after_mirror"))
                        .with("beforeWrite", moving ? template.render("move/move_outbox#before_write") : "")
                        .with(
                                "tellOldStore",
                                moving ? template.render("codegen/record/shared_commit#tell_old_store") : "")
                        .with("isOfLink", moving ? template.fill("${linkOfK} = _link") : "true")
                        .with("afterRead", moving ? template.render("move/move_outbox#after_read") : "")
                        .with(
                                "beforeList",
                                template.render(
                                        moving ? "move/move_outbox#before_list" : "codegen/serve/routed#before_list"))
                        .with("loadAuthority", loadAuthority(template))
                        .with("writtenAsRead", asRead(ofRow, "r"))
                        .with("finishedAsRead", asRead(template, template.get("loadOld")))
                        .with("loadOldOfRow", ofRow.get("loadOld"))
                        .with("loadAuthorityOfRow", loadAuthority(ofRow))
                        .render("codegen/serve/routed#functions")
                + "\n"
                + new OneRecordCode(blueprint, layouts.form()).functions(ofKey)
                + "\n"
                + new TickCode(blueprint, layouts).functions(ofKey.with("loadAuthority", loadAuthority(shared)));
    }

    /** An expression that stores the records in the array {@code given}, which have those {@code keys}. */
    static String storeRound(Blueprint blueprint, SqlTemplate template, String keys, String given) {
        SqlTemplate named = template.with("keys", keys).with("given", given);
        return blueprint.old().adopted()
                ? named.render("codegen/serve/routed#store_round")
                : named.fill("${code}.store_requests(${keys}, ${given})");
    }

    /** What the functions for a set and those for one record have in common. */
    private SqlTemplate shared() {
        Blueprint.Migration migration = blueprint.migration();
        Move move = blueprint.move();
        // Only in a move can the least epoch be ahead of the fences, and so of what a write stores.
        SqlTemplate template = blueprint
                .template()
                .with("rootIsPartitioned", blueprint.old().root().table().partitioned())
                .with("shownEpoch", new LeastEpoch(blueprint).shown())
                .with("amendedEpoch", move == null ? 0 : move.leastEpoch());
        String loadOld = layouts.loadOne(blueprint.pins().records(blueprint.old()));
        return template.with("counter", "coalesce(v.counter, 0)")
                .with(
                        "showAmendedEpoch",
                        move == null ? "" : template.render("codegen/serve/one_record#show_amended_epoch"))
                .with("loadOld", loadOld)
                .with(
                        "loadNew",
                        migration == null
                                ? ""
                                : layouts.loadOne(blueprint.pins().records(migration.next())))
                .with("requesting", new RequestedRecord(blueprint, layouts).statements(loadOld))
                .with("deferredTriggers", new Effects(blueprint).deferredTriggers())
                .with(
                        "givesRecord",
                        blueprint.old().adopted()
                                ? "true"
                                : template.with("query", blueprint.pins().records(blueprint.old()))
                                        .with(
                                                "matches",
                                                blueprint
                                                        .keys()
                                                        .matches(
                                                                "q.",
                                                                blueprint
                                                                        .keys()
                                                                        .slicing()
                                                                        .keyColumns()))
                                        .render("codegen/serve/routed#gives_record"))
                .with(
                        "epochOfK",
                        blueprint.move() != null
                                ? template.render("move/move_outbox#epoch_of_key")
                                : template.fill("_fences[${sliceOfK} + 1]"));
    }

    /** Adds the rules that decide an operation. {@code asked} and {@code found} begin the names of what they look at. */
    static SqlTemplate deciding(
            SqlTemplate template, String asked, String found, String writersEpoch, String readersEpoch, String fence) {
        SqlTemplate named = template.with("asked", asked)
                .with("found", found)
                .with("writersEpoch", writersEpoch)
                .with("readersEpoch", readersEpoch)
                .with("fence", fence);
        return template.with("tags", named.render("codegen/serve/routed#tags"))
                .with("outcome", named.render("codegen/serve/routed#outcome"))
                .with("writeIsStale", named.render("codegen/serve/routed#write_is_stale"))
                .with("readIsStale", named.render("codegen/serve/routed#read_is_stale"));
    }

    private String arraysKept(List<String> keyFields) {
        List<MappedTable> arrays = blueprint.old().tables().stream()
                .filter(table -> table.source() == TableSpec.Source.ARRAY
                        && !layouts.form().holds(table))
                .toList();
        return Sql.lines(
                arrays,
                child -> RequestedRows.withElementChecks(new SqlTemplate(), layouts.form(), child, "_g.", keyFields)
                        .with("field", Sql.identifier(child.table().shortName()))
                        .with("name", Sql.literal(child.table().shortName()))
                        .render("codegen/serve/routed#array_kept"));
    }

    private String mappedKept() {
        MappedTable root = blueprint.old().root();
        Predicate<Column> plain = field -> layouts.form().tableOf(field.name()).isPresent()
                || root.table()
                        .exactColumn(field.name())
                        .filter(column -> root.source() == TableSpec.Source.COLUMNS || column.generated())
                        .isPresent();
        List<Field> arrays = blueprint.fields().stream()
                .filter(field ->
                        field.array() && layouts.form().tableOf(field.name()).isEmpty())
                .toList();
        return Sql.lines(
                        arrays,
                        field -> new SqlTemplate()
                                .with("field", Sql.identifier(field.name()))
                                .render("codegen/serve/routed#loose_array_kept"))
                + "\n"
                + blueprint
                        .template()
                        .with(
                                "expected",
                                Sql.list(
                                        blueprint.old().fields(),
                                        field -> (plain.test(field) ? "_r." : "_g.") + field.quoted()))
                        .render("codegen/serve/routed#mapped_kept");
    }

    /** A write's reply is what a read of its version gives, and the {@code stored} record has the old layout's form. */
    private String asRead(SqlTemplate template, String stored) {
        return blueprint.migration() != null && new LeastEpoch(blueprint).layoutsMayShowOtherForms()
                ? loadAuthority(template)
                : stored;
    }

    private String loadAuthority(SqlTemplate template) {
        return blueprint.migration() == null
                ? template.get("loadOld")
                : template.with("authority", template.render("codegen/serve/routed#authority_of_key"))
                        .render("codegen/serve/routed#load_authority");
    }

    private SqlTemplate loadingByCall(SqlTemplate template) {
        if (blueprint.isOfAGroup()
                || blueprint.tables().stream().noneMatch(table -> table.table().partitioned())) {
            return template;
        }
        return template.with("loadOld", template.with("side", "old").render("codegen/serve/routed#load_by_call"))
                .with("loadNew", template.with("side", "new").render("codegen/serve/routed#load_by_call"));
    }
}
