package dev.switchback.stores.postgres.codegen;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.function.Predicate;

/** Fills in routed.sql. */
record RoutedCode(Blueprint blueprint, LayoutCode layouts) {
    String functions() {
        Mapping old = blueprint.old();
        List<String> keyFields = blueprint.keys().slicing().keyColumns();
        Blueprint.Migration migration = blueprint.migration();
        boolean moving = blueprint.move() != null;
        Scope shared = shared().with("isPlain", new Effects(blueprint).isPlain());
        Scope scope = new PendingCode(blueprint)
                .aroundRequest(
                        deciding(
                                new Bypasses(blueprint).aroundRequest(shared, "_all"),
                                "k.",
                                "s.",
                                "k.epoch",
                                "k.asked",
                                shared.get("epochOfK")),
                        "_keys",
                        "_given");
        Scope ofRow = loadingByCall(scope);
        return scope.render("codegen/requested#functions") + "\n"
                + scope.with("leave", scope.with("hasNoSetClause", false).render("codegen/routed#leave"))
                        .with("keptChecks", old.adopted() ? arraysKept(keyFields) : mappedKept())
                        .with("tiesKept", StoreCode.ofOld(blueprint, layouts).tiesKept())
                        .with(
                                "storeRound",
                                old.adopted()
                                        ? scope.render("codegen/routed#store_round")
                                        : scope.fill("${code}.store_requests(_keys, _given)"))
                        .with(
                                "mirrorForward",
                                moving
                                        ? scope.fill("_ignored := ${code}.post(_keys, _atomic);")
                                        : migration == null
                                                ? ""
                                                : scope.fill("_ignored := ${code}.mirror_forward(_keys, _records);"))
                        .with(
                                "afterMirror",
                                new PendingCode(blueprint).afterMirror(scope, "codegen/routed#after_mirror"))
                        .with("beforeWrite", moving ? scope.render("move/move_outbox#before_write") : "")
                        .with("isOfLink", moving ? scope.fill("${linkOfK} = _link") : "true")
                        .with("afterRead", moving ? scope.render("move/move_outbox#after_read") : "")
                        .with(
                                "beforeList",
                                scope.render(moving ? "move/move_outbox#before_list" : "codegen/routed#before_list"))
                        .with("loadAuthority", loadAuthority(scope))
                        .with("loadOldOfRow", ofRow.get("loadOld"))
                        .with("loadAuthorityOfRow", loadAuthority(ofRow))
                        .render("codegen/routed#functions")
                + "\n"
                + new OneRecordCode(blueprint, layouts.form())
                        .functions(new Bypasses(blueprint).aroundRequest(shared, "ARRAY[k]"));
    }

    /** What the functions for a set and those for one record have in common. */
    private Scope shared() {
        Blueprint.Migration migration = blueprint.migration();
        Move move = blueprint.move();
        // Only in a move can the least epoch be ahead of the fences, and so of what a write stores.
        Scope scope = blueprint
                .scope()
                .with("rootIsPartitioned", blueprint.old().root().table().partitioned())
                .with("shownEpoch", new LeastEpoch(blueprint).shown())
                .with("amendedEpoch", move == null ? 0 : move.leastEpoch());
        return scope.with("showAmendedEpoch", move == null ? "" : scope.render("codegen/one_record#show_amended_epoch"))
                .with("loadOld", layouts.loadOne(blueprint.pins().records(blueprint.old())))
                .with(
                        "loadNew",
                        migration == null
                                ? ""
                                : layouts.loadOne(blueprint.pins().records(migration.next())))
                .with("requesting", new RequestedRecord(blueprint, layouts).statements())
                .with("deferredTriggers", new Effects(blueprint).deferredTriggers())
                .with(
                        "givesRecord",
                        blueprint.old().adopted()
                                ? "true"
                                : scope.with("query", blueprint.pins().records(blueprint.old()))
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
                                        .render("codegen/routed#gives_record"))
                .with(
                        "epochOfK",
                        blueprint.move() != null
                                ? scope.render("move/move_outbox#epoch_of_key")
                                : scope.fill("_fences[${sliceOfK} + 1]"));
    }

    /** Adds the rules that decide an operation. {@code asked} and {@code found} begin the names of what they look at. */
    static Scope deciding(
            Scope scope, String asked, String found, String writersEpoch, String readersEpoch, String fence) {
        Scope named = scope.with("asked", asked)
                .with("found", found)
                .with("writersEpoch", writersEpoch)
                .with("readersEpoch", readersEpoch)
                .with("fence", fence);
        return scope.with("tags", named.render("codegen/routed#tags"))
                .with("outcome", named.render("codegen/routed#outcome"))
                .with("writeIsStale", named.render("codegen/routed#write_is_stale"))
                .with("readIsStale", named.render("codegen/routed#read_is_stale"));
    }

    private String arraysKept(List<String> keyFields) {
        List<MappedTable> arrays = blueprint.old().tables().stream()
                .filter(table -> table.source() == TableSpec.Source.ARRAY
                        && !layouts.form().holds(table))
                .toList();
        return Sql.lines(
                arrays,
                child -> RequestedRows.withElementChecks(new Scope(), layouts.form(), child, "_g.", keyFields)
                        .with("field", Sql.identifier(child.table().shortName()))
                        .with("name", Sql.literal(child.table().shortName()))
                        .render("codegen/routed#array_kept"));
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
                        field -> new Scope()
                                .with("field", Sql.identifier(field.name()))
                                .render("codegen/routed#loose_array_kept"))
                + "\n"
                + blueprint
                        .scope()
                        .with(
                                "expected",
                                Sql.list(
                                        blueprint.old().fields(),
                                        field -> (plain.test(field) ? "_r." : "_g.") + field.quoted()))
                        .render("codegen/routed#mapped_kept");
    }

    private String loadAuthority(Scope scope) {
        return blueprint.migration() == null
                ? scope.get("loadOld")
                : scope.with("authority", scope.render("codegen/routed#authority_of_key"))
                        .render("codegen/routed#load_authority");
    }

    private Scope loadingByCall(Scope scope) {
        if (blueprint.isOfAGroup()
                || blueprint.tables().stream().noneMatch(table -> table.table().partitioned())) {
            return scope;
        }
        return scope.with("loadOld", scope.with("side", "old").render("codegen/routed#load_by_call"))
                .with("loadNew", scope.with("side", "new").render("codegen/routed#load_by_call"));
    }
}
