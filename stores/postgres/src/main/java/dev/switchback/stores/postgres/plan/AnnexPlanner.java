package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.model.Annex;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.LateKey;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.PlannedFact;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.move.schema.PlannedDefinitions;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Plans a moving group afresh, and keeps what its new store lacks. It changes neither store. */
final class AnnexPlanner {
    /** Their keys are listed while the group's writers wait, which takes about a second for this many. */
    private static final long MOST_ROWS = 100_000;

    private static final Pattern MAKES_WHAT_A_COLUMN_MAY_NEED = Pattern.compile("CREATE (?:TYPE|DOMAIN|SCHEMA) ");

    private final Inspector inspector;
    private final Inspection.OfAmendment request;
    private final MoveOrders move;
    private final Names names;
    private final MoveSchema known;

    AnnexPlanner(Inspector inspector, Inspection.OfAmendment request, MoveOrders move) {
        this.inspector = inspector;
        this.request = request;
        this.move = move;
        this.names = Names.of(request.plan().dataset());
        this.known =
                new Move(request.slicing(), true, 0, request.next(), move.design(), request.earlier()).transplant();
    }

    List<String> knownTables() {
        return List.copyOf(known.wholeRows().keySet());
    }

    /** Empty if the group has gained no table, sequence or foreign key. */
    Optional<Annex> plan() {
        // First, so that a change which comes while the rest is read is taken for a later one.
        List<PlannedFact> facts = inOldStore(session -> PlannedDefinitions.read(session, names));
        Inspection.OfPlan afresh = new Inspection.OfPlan(
                request.store(), request.slicing().towards(null), request.old(), request.plan(), move.store());
        LaterRelease later = inspector.onShard(move.store(), 0, (session, _) -> LaterRelease.of(session));
        Origin origin =
                inOldStore(session -> Origin.read(session, afresh, move.design().slicing(), later));
        Refusals lost = new Refusals();
        Group.refuseLostKeys(origin.mapping(), known.wholeRows(), lost);
        lost.throwIfAny();
        Map<String, String> tables = new TreeMap<>(Group.rowDefinitions(origin.mapping()));
        tables.keySet().removeAll(known.wholeRows().keySet());
        List<LateKey> planned = LateKey.of(known);
        List<Rule> remade = remadeKeys(origin, planned);
        List<Attachment> late = origin.cargo().atContract().stream()
                .filter(rule -> tables.containsKey(rule.table())
                        || remade.contains(asRule(rule))
                        || (rule.kind() == Attachment.Kind.FOREIGN_KEY
                                && planned.stream().noneMatch(each -> each.is(rule.relation(), rule.name()))))
                .toList();
        List<SequenceState> sequences = origin.sequences().stream()
                .filter(sequence -> !known.sequenceNames().contains(sequence.name()))
                .filter(sequence -> !tables.isEmpty() || standsAlone(sequence.name()))
                .toList();
        if (tables.isEmpty() && late.isEmpty() && sequences.isEmpty()) {
            return Optional.empty();
        }
        List<SequenceBlock> blocks = blocksOrRefusal(origin, tables, sequences);
        TriggerGuard triggers = new TriggerGuard(of(origin.triggers().triggers(), tables));
        String guard = triggers.guard();
        return Optional.of(inspector.onShard(move.store(), 0, (session, _) -> {
            SchemaExport cargo =
                    lackedBy(session.begin("ISOLATION LEVEL REPEATABLE READ"), origin.cargo(), tables, blocks);
            int release = (int) session.number("SELECT current_setting('server_version_num')::integer / 10000");
            String create = Sql.script(List.of(
                    sparingWhatIsThere(new SchemaImporter(session, release, origin, cargo, new Remarks()).statements()),
                    new TriggerGuard(triggers.triggers().stream()
                                    .filter(cargo.beforeCopy()::contains)
                                    .toList())
                            .guard(),
                    Sql.lines(blocks, block -> block.onNewShard(0))));
            Map<String, String> lone = new TreeMap<>();
            for (SequenceBlock block : blocks) {
                if (standsAlone(block.name())) {
                    String make = new SchemaImporter(session, release, origin, cargo.only(block.name()), new Remarks())
                            .statements();
                    lone.put(block.name(), make + "\n" + block.asItBegan());
                }
            }
            Expansion.create(session, "", create);
            List<String> objects =
                    cargo.objects().stream().map(Definition::identity).toList();
            return new Annex(
                    CodeVersion.numberOf(request.earlier()) + 1,
                    tables,
                    objects,
                    create,
                    finishing(new SchemaExport(cargo.objects(), List.of(), List.of(), List.of(), late)),
                    Sql.script(List.of(guard, Sql.lines(blocks, SequenceBlock::capOld))),
                    Sql.script(List.of(triggers.restore(), Sql.lines(blocks, SequenceBlock::uncapOld))),
                    blocks.stream().map(SequenceBlock::afterRemoval).toList(),
                    facts.stream()
                            .filter(fact -> objects.contains(fact.holder()))
                            .toList(),
                    lone,
                    remade);
        }));
    }

    /**
     * The planned keys that have changed under their names, or come back after an amendment dropped them. Validating one is no change,
     * and one that the new store has been given by hand needs no carrying.
     */
    private List<Rule> remadeKeys(Origin origin, List<LateKey> planned) {
        List<Redefinition> earlier = Alteration.of(request.earlier()).redefinitions();
        List<FactKey> changed = inOldStore(session -> {
            Changes changes = new Changes(session, names);
            return Stream.concat(
                            changes.definitions().stream()
                                    .filter(each -> each.was() != null && !each.isOnlyValidated())
                                    .filter(each -> earlier.stream()
                                            .noneMatch(known -> known.key().equals(each.key())
                                                    && Objects.equals(known.definition(), each.now()))),
                            changes.gainedRules().stream()
                                    .filter(each -> earlier.stream()
                                            .anyMatch(known ->
                                                    known.key().equals(each.key()) && known.definition() == null)))
                    .map(Changes.Redefined::key)
                    .toList();
        });
        List<FactKey> givenByHand = changed.isEmpty()
                ? List.of()
                : inspector.onShard(
                        move.store(),
                        0,
                        (session, _) -> new Changes(session, names)
                                .definitions().stream()
                                        .filter(each -> each.now() != null)
                                        .map(Changes.Redefined::key)
                                        .toList());
        return origin.cargo().atContract().stream()
                .filter(rule -> rule.kind() == Attachment.Kind.FOREIGN_KEY && !rule.partitioned())
                .map(AnnexPlanner::asRule)
                .filter(rule -> changed.contains(rule.key()) && !givenByHand.contains(rule.key()))
                .filter(rule -> planned.stream().anyMatch(each -> each.is(rule.relation(), rule.name())))
                .toList();
    }

    private static Rule asRule(Attachment key) {
        return new Rule(key.relation(), "constraint", key.name());
    }

    private boolean standsAlone(String sequence) {
        return inOldStore(session -> session.isTrue(names.template()
                .with("sequence", Sql.literal(sequence))
                .with("known", Sql.textArray(known.sequenceNames()))
                .render("shard/annexes#stands_alone")));
    }

    private List<SequenceBlock> blocksOrRefusal(
            Origin origin, Map<String, String> tables, List<SequenceState> sequences) {
        if (!inOldStore(session -> session.isTrue(names.template().render("shard/annexes#is_authority")))) {
            throw ProblemException.refused(
                    "cannot_amend",
                    "a new table, sequence or foreign key is carried only while the old store serves",
                    "run rollback, then amend and cutover");
        }
        Refusals refusals = new Refusals();
        List<MappedTable> gained = origin.mapping().tables().stream()
                .filter(table -> tables.containsKey(table.name()))
                .toList();
        long rows = inOldStore(session -> gained.stream()
                .mapToLong(table -> session.number(
                        "SELECT count(*) FROM (SELECT FROM %s LIMIT %d) t".formatted(table.name(), MOST_ROWS + 1)))
                .sum());
        if (rows > MOST_ROWS) {
            refusals.add(
                    "cannot_amend",
                    "the new tables hold more than " + MOST_ROWS
                            + " rows, and writers would wait while those were listed",
                    "run rollback --all, and start again");
        }
        Surroundings.Reader reader = new Surroundings.Reader(inspector, names, known.environments(List.of()));
        Surroundings.compareDatabases(
                reader.ofEveryShard(request.store(), true),
                reader.ofEveryShard(move.store(), false),
                origin.sortedKeys(),
                refusals,
                new Remarks());
        List<SequenceBlock> blocks = new ArrayList<>();
        for (SequenceState sequence : sequences) {
            SequenceUses uses = new SequenceUses(1, true, List.of(sequence));
            uses.requireConsentToJump(refusals);
            SequenceBlock.above(List.of(sequence), 1, null, refusals)
                    .map(uses::chosenFor)
                    .ifPresent(blocks::add);
        }
        refusals.throwIfAny();
        return blocks;
    }

    /** A new table starts empty, so it has all its indexes at once. */
    private SchemaExport lackedBy(
            Session session, SchemaExport whole, Map<String, String> tables, List<SequenceBlock> blocks) {
        List<String> sequences = blocks.stream().map(SequenceBlock::name).toList();
        List<Attachment> attachments = of(
                Stream.concat(whole.beforeCopy().stream(), whole.afterCopy().stream())
                        .toList(),
                tables);
        List<String> needed = inOldStore(old -> neededBy(old.begin(""), tables, attachments));
        Definitions here = new Definitions(session, List.of(), List.of());
        List<Definition> objects = whole.objects().stream()
                .filter(object -> tables.containsKey(object.identity())
                        || sequences.contains(object.identity())
                        || (needed.contains(object.identity())
                                && here.namesake(object).isEmpty()))
                .toList();
        here.restoreSearchPath();
        return new SchemaExport(
                objects,
                whole.ownerships().stream()
                        .filter(statement -> sequences.stream().anyMatch(name -> statement.contains(" " + name + " ")))
                        .toList(),
                attachments,
                List.of(),
                List.of());
    }

    private List<String> neededBy(Session old, Map<String, String> tables, List<Attachment> attachments) {
        Definitions definitions = new Definitions(old, List.copyOf(tables.keySet()), List.of());
        List<Definition> roots = Stream.concat(
                        tables.keySet().stream()
                                .flatMap(table -> definitions.withPartitions(table).stream())
                                .map(definitions::ofTable),
                        attachments.stream().flatMap(each -> definitions.of(each.needs()).stream()))
                .toList();
        return definitions.closure(roots).stream().map(Definition::identity).toList();
    }

    private String finishing(SchemaExport cargo) {
        return inOldStore(session -> {
            session.begin("").execute("SET LOCAL search_path = ''");
            return new Finishing(session, cargo).rulesAsTheyWere(names);
        });
    }

    private static List<Attachment> of(List<Attachment> attachments, Map<String, String> tables) {
        return attachments.stream()
                .filter(each -> tables.containsKey(each.table()))
                .toList();
    }

    /** A store that is made afresh gets the types of every amendment's columns first. */
    private static String sparingWhatIsThere(String script) {
        return Sql.lines(SqlText.statements(script), lexemes -> {
            String statement = script.substring(
                            lexemes.getFirst().start(), lexemes.getLast().end()) + ";";
            return MAKES_WHAT_A_COLUMN_MAY_NEED.matcher(statement).lookingAt()
                    ? "DO "
                            + Sql.literal(new SqlTemplate()
                                    .with("statement", statement)
                                    .render("shard/annexes#unless_there"))
                            + ";"
                    : statement;
        });
    }

    private <T> T inOldStore(Function<Session, T> work) {
        return inspector.onShard(request.store(), 0, (session, _) -> work.apply(session));
    }
}
