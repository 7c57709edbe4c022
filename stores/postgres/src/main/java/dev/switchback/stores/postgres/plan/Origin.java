package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Environments;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.LayoutResolver;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.catalog.TakenAlong;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.move.schema.BoundValues;
import dev.switchback.stores.postgres.shard.PlanCheck;
import dev.switchback.stores.postgres.shard.UniqueRule;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that the planning of a move learns from one old shard.
 *
 * @param doomed what the new layout does not keep
 * @param lastRules the statements that give the new store what it gets at contract
 * @param mends the statement that makes each of its roles and extensions elsewhere, by label
 * @param sortedKeys key columns that sort by the database's default collation
 */
record Origin(
        List<Column> keyColumns,
        Mapping mapping,
        List<Field> fields,
        List<DropTarget> doomed,
        SchemaExport cargo,
        Remainder remainder,
        String lastRules,
        Map<String, String> mends,
        TriggerGuard triggers,
        List<SequenceState> sequences,
        List<String> sortedKeys,
        List<UniqueRule> uniqueRules,
        Remarks remarks) {

    /** Some of a shard's records, as the text of an array. */
    record Sample(int size, String records) {}

    static Origin read(Session session, Inspection.OfPlan request, Slicing target, LaterRelease release) {
        Names real = Names.of(request.plan().dataset());
        // A group can be rehearsed before it is adopted.
        boolean ofAGroup = request.layout().holdsAGroup();
        List<Field> remembered =
                ofAGroup ? List.of() : Installed.require(session, real).fields();
        session.begin("ISOLATION LEVEL REPEATABLE READ");
        Names scratch = Names.of(ScratchTables.freshSchema());
        session.execute("CREATE SCHEMA " + scratch.state());
        if (ofAGroup) {
            new Group(request.layout()).requireMovable(session);
        }
        Mapping old = LayoutResolver.plain(session, scratch, request.slicing().keyColumns())
                .resolve(request.layout(), null);
        List<Field> fields = Field.of(old, remembered);
        List<Column> keyColumns = ofAGroup
                ? Group.KEY
                : Keys.installed(session, real, request.slicing()).columns();
        List<DropTarget> doomed = DropTarget.of(session, request.layout(), request.plan());
        Refusals refusals = new Refusals();
        PlanCheck.oldColumnsAreInTheRecord(old, (_, _) -> true, refusals);
        for (MappedTable table : old.tables()) {
            session.texts(new SqlTemplate().render("plan/survey#triggers_set_apart"), table.name())
                    .forEach(trigger -> refusals.add(
                            "unsupported_table",
                            "the trigger " + trigger + " is not enabled as it is on " + table.name()
                                    + ", and a move would reset it",
                            "enable it alike on every partition, and tell them apart by TG_TABLE_NAME"));
        }
        new TakenAlong(old.tableNames())
                .inTheWay(session)
                .ifPresent(found -> refusals.add(found.code(), found.message(), found.next()));
        if (ofAGroup) {
            Group.refuseUnreadableKeys(session, real, old, refusals);
        }
        Remarks remarks = new Remarks();
        new BoundValues(session).check(old, refusals, remarks);
        Remainder remainder = Remainder.read(session, request.layout(), refusals, remarks);
        refusals.throwIfAny();
        List<Definition.Address> fieldTypes = old.fields().stream()
                .flatMap(field -> Definitions.usedBy(session, field).stream())
                .toList();

        List<UniqueRule> uniqueRules = UniqueRule.of(session, request.layout());
        List<String> moved = old.tableNames();
        List<String> kept = moved.stream()
                .filter(table -> !doomed.contains(new DropTarget(table, null)))
                .toList();
        // The search path comes back when the transaction is rolled back.
        Definitions definitions = new Definitions(
                session,
                Stream.concat(kept.stream(), remainder.viewNames().stream()).toList(),
                doomed);
        List<Attachment> attachments = moved.stream()
                .flatMap(table -> definitions.attachments(table).stream())
                .toList();
        List<Definition> needed = new ArrayList<>(definitions.of(fieldTypes));
        needed.addAll(namedByTheLayout(definitions, request, fields));
        needed.addAll(definitions.of(remainder.objects()));
        SchemaExporter packer = new SchemaExporter(
                definitions,
                old,
                remainder.viewNames(),
                doomed,
                request.slicing().towards(target),
                remarks);
        SchemaExport cargo = release.adapt(packer.pack(attachments, needed), session, definitions, refusals);
        refusals.throwIfAny();
        if (!WholeDatabase.isHeldBy(request.layout())) {
            new Crossings(remarks)
                    .incoming(
                            session,
                            definitions,
                            old.tables().stream().map(MappedTable::table).toList(),
                            cargo.objects());
        }
        Finishing finishing = new Finishing(session, cargo);
        for (String table : kept.stream()
                .flatMap(name -> definitions.withPartitions(name).stream())
                .toList()) {
            session.texts(new SqlTemplate().render("plan/survey#server_bound"), table)
                    .forEach(what -> remarks.warn(
                            "not_carried",
                            what + " is not carried over",
                            "set it up in the new store if it is needed there"));
        }
        old.tables().stream()
                .filter(table -> !old.wholeFieldsWithout(doomed).contains(table.field()))
                .forEach(table -> warnOfJson(session, table, remarks));
        return new Origin(
                keyColumns,
                old,
                fields,
                doomed,
                cargo,
                remainder,
                finishing.rulesAsTheyWere(real),
                session
                        .query(
                                new SqlTemplate()
                                        .with("createRole", Environments.createRole())
                                        .render("plan/survey#mends"),
                                row -> Map.entry(row.getString(1), row.getString(2)))
                        .stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
                TriggerGuard.of(definitions, remainder.withViews(moved), attachments),
                sequences(session, real, cargo, old, remarks),
                old.tables().stream()
                        .flatMap(table -> sortedKeys(session, table))
                        .toList(),
                uniqueRules,
                remarks);
    }

    static Sample sample(Session session, Names names, SampledRecords standIn) {
        session.beginSnapshot("READ ONLY", Installed.require(session, names).tables())
                .execute(SampledRecords.pinFormats());
        Keys.useOwnOperators(session, names, List.of());
        return session.records(
                        names.template()
                                .with("sample", Rehearsal.SAMPLE)
                                .with("records", standIn.read(names))
                                .with("fitting", SampledRecords.fitting(session, names))
                                .render("plan/survey#sample"),
                        Sample.class)
                .getFirst();
    }

    /** What must be equal on every shard, by the name of each object. */
    Map<String, String> fingerprints() {
        Map<String, String> all = cargo.fingerprints();
        triggers.triggers().forEach(trigger -> all.put(trigger.label(), trigger.statements()));
        all.put("record", Sql.list(mapping.fields(), Column::definition));
        return all;
    }

    /** Functions, types and sequences of the old store that the new layout's SQL names and does not make itself. */
    private static List<Definition> namedByTheLayout(
            Definitions definitions, Inspection.OfPlan request, List<Field> fields) {
        Layout next = request.layout().successor(request.layout().id(), request.plan());
        String create = Objects.requireNonNullElse(request.plan().create(), "");
        Set<String> own = SqlText.created(create);
        List<SqlText.Mention> mentions = Stream.of(
                        Stream.of(create, next.record(), next.normalize()),
                        next.tables().stream().map(TableSpec::rows),
                        // The default of a field outlasts its column, unless it draws from a sequence.
                        fields.stream()
                                .map(Field::defaultValue)
                                .filter(sql -> sql == null || !sql.contains("nextval(")))
                .flatMap(texts -> texts)
                .filter(Objects::nonNull)
                .flatMap(sql -> SqlText.mentions(sql).stream())
                .filter(mention -> !own.contains(mention.name()))
                .toList();
        return definitions.mentioned(mentions, null).stream()
                .filter(each -> !each.holdsRows())
                .toList();
    }

    private static List<SequenceState> sequences(
            Session session, Names real, SchemaExport cargo, Mapping old, Remarks remarks) {
        List<String> moved = old.tableNames();
        Map<Boolean, List<SequenceState.Draw>> draws = SequenceState.Draw.all(session).stream()
                .collect(Collectors.partitioningBy(draw -> moved.contains(draw.table())));
        List<String> names = cargo.objects().stream()
                .filter(Definition::isSequence)
                .map(Definition::identity)
                .toList();
        draws.getOrDefault(false, List.of()).stream()
                .filter(draw -> names.contains(draw.sequence()))
                .forEach(draw -> remarks.warn(
                        "crossing",
                        "the sequence " + draw.sequence() + " also feeds " + draw.table() + "." + draw.column()
                                + ", which stays. Each store gets its own copy, and the old one keeps a MAXVALUE below the new one's values, also after contract",
                        "give " + draw.table() + " a sequence of its own before contract"));
        List<SequenceState> states = names.stream()
                .map(name -> SequenceState.read(session, real, name, draws.getOrDefault(true, List.of()), old))
                .toList();
        Predicate<String> moves = name -> moved.contains(name)
                || cargo.objects().stream().anyMatch(each -> each.identity().equals(name));
        Refusals refusals = new Refusals();
        old.roots().stream()
                .map(root -> root.table().schema())
                .distinct()
                .forEach(schema -> SequenceUses.requireStaying(session, schema, moves, refusals));
        refusals.throwIfAny();
        return states;
    }

    /** A child table's own key counts too, because it orders the record's array. */
    private static Stream<String> sortedKeys(Session session, MappedTable table) {
        return session.texts(new SqlTemplate().render("plan/survey#sorted_by_default"), table.name()).stream()
                .filter(table.identity()::contains)
                .map(column -> table.name() + "." + column);
    }

    private static void warnOfJson(Session session, MappedTable table, Remarks remarks) {
        for (Column column : table.source() == TableSpec.Source.ARRAY ? table.stored() : List.<Column>of()) {
            String name = table.name() + "." + column.name();
            if (column.baseType().equals("json")) {
                remarks.warn(
                        "not_carried",
                        name
                                + " travels as jsonb, so a record is a misfit unless each value is spelled as jsonb would spell it",
                        "make it jsonb first, or text if its spacing and key order matter");
            }
            if (column.isJson() && !column.notNull()) {
                String loss = "The record cannot tell a JSON null in " + name
                        + " from NULL, so a record that has one is a misfit.";
                String holdsOne = "SELECT EXISTS (SELECT FROM %s WHERE to_jsonb(%s) = 'null')"
                        .formatted(table.name(), column.quoted());
                if (session.plainQuery(holdsOne, row -> row.getBoolean(1)).getFirst()) {
                    remarks.warn(
                            "not_carried",
                            name + " holds JSON nulls. " + loss,
                            "set them to NULL, or make the column NOT NULL");
                } else {
                    remarks.note(loss);
                }
            }
        }
    }
}
