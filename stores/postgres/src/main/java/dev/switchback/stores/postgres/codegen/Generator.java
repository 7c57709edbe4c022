package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.GuardedLocks;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.OwnZone;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.capture.FillCode;
import dev.switchback.stores.postgres.codegen.capture.GateCode;
import dev.switchback.stores.postgres.codegen.capture.MovedRows;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.capture.TriggerCode;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.codegen.drift.Spellings;
import dev.switchback.stores.postgres.codegen.mirror.Lags;
import dev.switchback.stores.postgres.codegen.mirror.MirrorCode;
import dev.switchback.stores.postgres.codegen.move.LateCheck;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.codegen.move.UntriggeredCode;
import dev.switchback.stores.postgres.codegen.record.GroupCode;
import dev.switchback.stores.postgres.codegen.record.Keyless;
import dev.switchback.stores.postgres.codegen.record.LayoutCode;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.codegen.record.Respellings;
import dev.switchback.stores.postgres.codegen.record.Rewrites;
import dev.switchback.stores.postgres.codegen.serve.RoutedCode;
import dev.switchback.stores.postgres.jdbc.ConfirmedReads;
import dev.switchback.stores.postgres.jdbc.Heartbeat;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Asks each feature for its functions and triggers. It alone knows them all, and their order. */
public record Generator(Blueprint blueprint) {
    /** The functions whose text depends on what the server says. */
    private record Asked(String pins, String ownZone, String facts, String fill, String lags) {}

    /** Creates the code schema and its functions. It locks none of the user's tables. */
    public void createFunctions(Session session) {
        Keys keys = blueprint.keys();
        Names names = keys.names();
        SearchPath.guard(session);
        new SpentCode(names).drop(session);
        StoredSchema.ofShard(names).upgrade(session, keys.template());
        if (blueprint.move() != null) {
            StoredSchema.ofMove(names).upgrade(session, keys.template());
        }
        RecordCode records = RecordCode.of(blueprint);
        Asked asked = new Asked(
                AgreedTables.in(session).traded().bound(blueprint.pins().views()),
                OwnZone.functions(session, names),
                new Facts(blueprint).functions(session),
                records instanceof LayoutCode layouts ? new FillCode(blueprint).function(session, layouts) : "",
                new Lags(session, blueprint.old(), blueprint).function());
        session.execute(
                "CREATE SCHEMA " + names.code() + ";\n" + Heartbeat.during(session, () -> functions(records, asked)));
        session.execute(new GuardedLocks(names).install());
        new DumpAndPublicationRights(session, names)
                .afterCreatingFunctions(blueprint.old().tableNames());
        if (!records.form().enums().isEmpty() && session.hasSchema(names.feed())) {
            RecordForm.showEnums(session, names);
        }
        new LeastEpoch(blueprint).planActivation(session);
    }

    private String functions(RecordCode records, Asked asked) {
        Keys keys = blueprint.keys();
        SqlTemplate template = blueprint.template();
        Move move = blueprint.move();
        MoveCode moving = move == null ? null : new MoveCode(blueprint, move, records);
        boolean splitting = blueprint.migration() != null;
        List<Supplier<String>> parts = new ArrayList<>(List.of(
                () -> new Rewrites(blueprint).functions(),
                () -> CodeVersion.FRESH.statements(keys.names()),
                asked::ownZone,
                () -> records.form().types(),
                asked::pins,
                () -> records instanceof GroupCode group ? group.members() : "",
                asked::facts,
                () -> template.with(
                                "dropWrapper", DeferredDrops.ifAllowed(template.render("codegen/fences#drop_wrapper")))
                        .render("codegen/fences#shared"),
                () -> moving == null ? template.render("codegen/fences#in_one_database") : moving.fences(),
                () -> new GateCode(blueprint).functions(),
                records::functions,
                () -> records instanceof LayoutCode layouts ? new RoutedCode(blueprint, layouts).functions() : "",
                this::unconfirmedWrites,
                () -> moving == null ? collectingTombstones() : moving.functions()));
        if (splitting && records instanceof LayoutCode layouts) {
            parts.add(() -> new MirrorCode(blueprint, layouts).functions());
        }
        parts.addAll(List.of(
                () -> new TrustCode(keys.names()).functions(blueprint),
                () -> new TriggerCode(blueprint).functions(records),
                asked::fill,
                asked::lags,
                () -> new AttachedPartitions(blueprint).functions(records),
                () -> new Keyless(blueprint).functions(),
                () -> new MovedRows(blueprint).functions(),
                () -> Spellings.functions(blueprint),
                () -> new UntriggeredWrites(blueprint).table(),
                () -> move == null ? "" : new UntriggeredCode(blueprint, records).functions()));
        if (splitting) {
            parts.add(() -> new UntriggeredWrites(blueprint).functions());
        }
        parts.add(() -> new LeastEpoch(blueprint).functions());
        parts.add(() -> new Respellings(blueprint, records.form()).function());
        // Most of this runs too seldom for Java to compile it.
        return parts.parallelStream()
                .map(Supplier::get)
                .map(new Rewrites(blueprint)::guarding)
                .collect(Collectors.joining("\n"));
    }

    private String unconfirmedWrites() {
        Keys keys = blueprint.keys();
        return blueprint
                .template()
                .with("run", ConfirmedReads.RUN)
                .with(
                        "versionsBetween",
                        keys.between("t.xmin AS writer", keys.names().state() + ".versions", keys.parts(), ""))
                .render("jdbc/unconfirmed#functions");
    }

    private String collectingTombstones() {
        Keys keys = blueprint.keys();
        String order = "ORDER BY " + Sql.columns("t.", keys.parts()) + " LIMIT _size";
        return blueprint
                .template()
                .with("versionsAfter", keys.between("t.*", keys.names().state() + ".versions", keys.parts(), order))
                .render("codegen/upkeep#collect_tombstones");
    }

    /** Creates or replaces every trigger. The tables must be locked. */
    public String triggers() {
        TriggerCode ofTables = new TriggerCode(blueprint);
        List<String> all = new ArrayList<>(List.of(
                new AttachedPartitions(blueprint).triggers(), new Keyless(blueprint).triggers(), ofTables.triggers()));
        if (blueprint.isOfAGroup()) {
            all.add(new GroupCode(blueprint).onActivation());
        }
        for (LateCheck check : LateCheck.of(blueprint)) {
            String name = "switchback_late_check_" + check.number();
            all.add(ofTables.afterEachRow(check.table(), name, "INSERT OR UPDATE", check.call()));
        }
        return new UntriggeredWrites(blueprint)
                .around(String.join("\n", all)
                        + Partitions.of(blueprint.template(), blueprint.tableNames())
                                .cover());
    }
}
