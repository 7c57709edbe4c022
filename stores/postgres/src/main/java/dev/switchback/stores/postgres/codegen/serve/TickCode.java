package dev.switchback.stores.postgres.codegen.serve;

import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.SessionPins;
import dev.switchback.stores.postgres.codegen.mirror.PendingCode;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.jdbc.ReplyLimit;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in tick.sql. */
record TickCode(Blueprint blueprint, LayoutCode layouts) {
    private static final String TEMPLATES = "codegen/serve/tick#";

    /** {@code shared} has what {@link RoutedCode} gives to every form. */
    String functions(SqlTemplate shared) {
        SqlTemplate signed = shared.with("signature", shared.render(TEMPLATES + "signature"));
        if (blueprint.move() != null
                || !blueprint.keys().haveOneSpelling()
                || blueprint.tables().stream().anyMatch(table -> table.table().partitioned())) {
            return signed.render(TEMPLATES + "declining");
        }
        SessionPins pins = new SessionPins(blueprint);
        OneRecordCode oneRecord = new OneRecordCode(blueprint, layouts.form());
        SqlTemplate inMemory = RoutedCode.deciding(
                signed.with("shownEpoch", "_epoch").with("counter", "_counter"),
                "_",
                "_",
                "_epochs[_found.n]",
                "",
                "_found.fence");
        SqlTemplate template = new PendingCode(blueprint)
                .aroundRequest(inMemory, "_keys", "_wanted")
                .with("shownEpoch", shared.get("shownEpoch"))
                .with(
                        "readIsStale",
                        "("
                                + RoutedCode.deciding(shared, "", "", "", "k.asked", shared.get("epochOfK"))
                                        .get("readIsStale")
                                + ")")
                .with("typesHold", oneRecord.typesHold(shared))
                .with("marker", ReplyLimit.MARKER);
        FoldingCode folding = new FoldingCode(blueprint, layouts);
        return folding.functions(template) + "\n"
                + folding.addTo(template)
                        .with("pinSession", pins.ensure())
                        .with("pinTheRest", pins.ensureTheRest())
                        .with("leave", shared.with("hasNoSetClause", true).render("codegen/serve/routed#leave"))
                        .with("runsNothing", template.render(TEMPLATES + "runs_nothing"))
                        .with("giveResult", template.render(TEMPLATES + "give_result"))
                        .with(
                                "requesting",
                                new RequestedRecord(blueprint, layouts).statements(shared.render(TEMPLATES + "held")))
                        .with("isHanded", OneRecordCode.isHanded(shared, "_result.record"))
                        .with("keyOfV", Sql.columns("v.", blueprint.keys().parts()))
                        .with("store", store(template, oneRecord))
                        .with(
                                "mirrorRound",
                                blueprint.migration() == null ? "" : template.render(TEMPLATES + "mirror_round"))
                        .render(TEMPLATES + "function");
    }

    private String store(SqlTemplate template, OneRecordCode oneRecord) {
        return oneRecord.isOneRow()
                ? oneRecord.ofRoot(template).render(TEMPLATES + "store_rows")
                : template.with("storeRound", RoutedCode.storeRound(blueprint, template, "_keys", "_wanted"))
                        .with(
                                "storeOne",
                                RoutedCode.storeRound(blueprint, template, "(_keys[_i:_i])", "(_wanted[_i:_i])"))
                        .render(TEMPLATES + "store_records");
    }
}
