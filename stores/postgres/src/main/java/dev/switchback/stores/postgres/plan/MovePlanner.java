package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.DatabaseTraits;
import dev.switchback.stores.postgres.catalog.Environments;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.SameDatabase;
import dev.switchback.stores.postgres.catalog.SchemaHistories;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.BlockFit;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.PlannedFact;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.SequenceState;
import dev.switchback.stores.postgres.move.schema.PlannedDefinitions;
import dev.switchback.stores.postgres.shard.DatasetCheck;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works out a move from the catalogs of both stores, and rehearses it. It changes neither store. */
public record MovePlanner(Inspector inspector, Inspection.OfPlan request, StoreSpec target) {
    private static final int NAMES_SHOWN = 5;

    /**
     * What is known before anything is built on a new shard.
     *
     * @param slicing the new store's
     */
    record Groundwork(
            Inspection.OfPlan request,
            Slicing slicing,
            List<Origin> origins,
            List<DatabaseTraits> databases,
            List<String> varying,
            List<SequenceBlock> blocks,
            Remarks remarks) {
        NewShardRehearsal.Outcome rehearse(Session session, int newShard, List<Origin.Sample> samples) {
            return new NewShardRehearsal(
                            session, request, request.slicing().towards(slicing), origins.getFirst(), blocks)
                    .rehearse(databases.get(newShard).release(), samples);
        }
    }

    Groundwork groundwork() {
        Plan plan = request.plan();
        if (plan.addToOld() != null) {
            throw ProblemException.refused(
                    "not_supported",
                    "from.add is not supported in a move",
                    "add the columns to the old tables first, with ALTER TABLE; the record follows");
        }
        if (!plan.tables().isEmpty() && plan.record() == null) {
            throw ProblemException.refused(
                    "no_round_trip", "a plan with new tables needs a record query", "add to.record");
        }
        Slicing slicing = newSlicing();
        StoreSpec store = request.store();
        LaterRelease release = inspector.onShard(target, 0, (session, _) -> LaterRelease.of(session));
        List<Origin> origins =
                inspector.onEveryShard(store, (session, _) -> Origin.read(session, request, slicing, release));
        requireAlike(store, origins.stream().map(Origin::fingerprints).toList(), "make them the same");
        Origin origin = origins.getFirst();
        Remarks remarks = new Remarks();
        origins.forEach(each -> remarks.addAll(each.remarks()));
        inspector.onEveryShard(target, (session, shard) -> {
            DatasetCheck.requireFitServer(session);
            return shard;
        });
        SameDatabase.refuse(inspector, store, target);
        Refusals refusals = new Refusals();
        Surroundings.Reader reader = new Surroundings.Reader(
                inspector,
                Names.of(plan.dataset()),
                new Environments(
                        request.layout().holdsAGroup(),
                        WholeDatabase.isHeldBy(request.layout()),
                        origin.mapping().tableNames(),
                        settingsOf(origin).names()));
        List<Surroundings> inOld = reader.ofEveryShard(store, true);
        List<Surroundings> inNew = reader.ofEveryShard(target, false);
        Surroundings.compareDatabases(inOld, inNew, origin.sortedKeys(), refusals, remarks);
        Surroundings.requireOrderOrDeclaration(inOld, inNew, origin.sortedKeys(), refusals);
        Surroundings.compareEnvironments(inOld, inNew, refusals);
        requireHistories(origin, refusals);
        warnOfComputedNames(origin, remarks);
        List<SequenceBlock> blocks = statesOfEach(origins).stream()
                .flatMap(states ->
                        blockAbove(states, origin, slicing, refusals, remarks)
                                .map(usesOf(states, slicing)::chosenFor)
                                .stream())
                .toList();
        // The rehearsal would ask this too, but only once the rest had been mended.
        refusals.throwIfAnyWith(() -> inspector.onEveryShard(
                target,
                (session, _) -> new SchemaImporter(
                        session.begin(""), release.number(), origin, origin.cargo(), new Remarks())));
        // After cutover the old store is given each new value too.
        inspector.onShard(store, 0, (session, shard) -> {
            new BlockFit(session.begin(""))
                    .require(
                            origin.sequences(),
                            blocks,
                            sequence -> SequenceState.Holder.in(origin.mapping(), sequence.feeds()));
            return shard;
        });
        return new Groundwork(
                request,
                slicing,
                origins,
                inNew.stream().map(Surroundings::database).toList(),
                Surroundings.varyingAmong(inOld),
                blocks,
                remarks);
    }

    private static ReadSettings settingsOf(Origin origin) {
        return ReadSettings.by(origin.fingerprints().values());
    }

    public PlanPreview preview() {
        // First, so that a change which comes while the rest is read is taken for a later one.
        List<PlannedFact> definitions = PlannedDefinitions.common(inspector.onEveryShard(
                request.store(),
                (session, _) ->
                        PlannedDefinitions.read(session, Names.of(request.plan().dataset()))));
        Groundwork groundwork = groundwork();
        StoreSpec store = request.store();
        Slicing slicing = groundwork.slicing();
        Origin origin = groundwork.origins().getFirst();
        Remarks remarks = groundwork.remarks();
        inspector.onEveryShard(store, (session, shard) -> {
            KeyBytes.requireUnicode(session, origin.mapping().roots());
            return shard;
        });
        List<Origin.Sample> samples = request.layout().holdsAGroup() ? List.of() : samples(slicing, origin);
        List<NewShardRehearsal.Outcome> outcomes = inspector.onEveryShard(
                target, (session, shard) -> groundwork.rehearse(session, shard, shard == 0 ? samples : List.of()));
        requireAlike(
                target,
                outcomes.stream().map(MovePlanner::fingerprints).toList(),
                "give every new shard the same objects and roles");
        NewShardRehearsal.Outcome outcome = outcomes.getFirst();
        remarks.addAll(outcome.remarks());
        List<SequenceUses> sequences = statesOfEach(groundwork.origins()).stream()
                .map(states -> usesOf(states, slicing))
                .toList();
        Refusals jumps = new Refusals();
        sequences.forEach(uses -> uses.requireConsentToJump(jumps));
        jumps.throwIfAny();
        groundwork.blocks().forEach(block -> remarks.note(block.note()));
        List<Blocker> oneDrawer = sequences.stream()
                .flatMap(uses -> uses.againstACanary().stream())
                .toList();
        oneDrawer.forEach(
                blocker -> remarks.note("A sequence that goes on where it is rules out a canary: " + blocker.next()));
        if (request.layout().holdsAGroup()) {
            remarks.note(MoveCode.LIMITS);
        }

        MoveSchema transplant = transplant(groundwork, outcome, definitions);
        long records = groundwork.origins().stream()
                .flatMap(each -> each.mapping().roots().stream())
                .mapToLong(root -> root.table().rows())
                .sum();
        PlanPreview preview = new Preview(
                        request.plan(),
                        List.of(outcome.sample()),
                        records,
                        Math.min(store.shards().size(), slicing.shards()))
                .build(
                        MoveSteps.of(store, target, origin.mapping(), transplant),
                        remarks.warnings(),
                        remarks.notes(),
                        new MoveDesign(
                                slicing,
                                Json.text(transplant),
                                Stream.concat(remarks.warnings().stream(), oneDrawer.stream())
                                        .filter(warning -> warning.code().equals(Crossings.NO_CANARY))
                                        .findFirst()
                                        .orElse(null)));
        if (!request.layout().holdsAGroup()) {
            return preview;
        }
        GroupSize size = inspector.onShard(
                store,
                0,
                (session, _) -> GroupSize.of(
                        session.begin("READ ONLY"), origin.mapping().tableNames()));
        return preview.withEstimates(size.bytes(), size.seconds());
    }

    /** For each sequence, its state on each old shard. */
    private static List<List<SequenceState>> statesOfEach(List<Origin> origins) {
        return IntStream.range(0, origins.getFirst().sequences().size())
                .mapToObj(i ->
                        origins.stream().map(each -> each.sequences().get(i)).toList())
                .toList();
    }

    private SequenceUses usesOf(List<SequenceState> states, Slicing next) {
        return new SequenceUses(
                request.slicing().towards(next).routedShards(), request.layout().holdsAGroup(), states);
    }

    private Optional<SequenceBlock> blockAbove(
            List<SequenceState> states, Origin origin, Slicing next, Refusals refusals, Remarks remarks) {
        DrawnPlacement drawn = new DrawnPlacement(request.slicing(), next, states);
        if (!drawn.placesRecordsOf(origin.mapping())) {
            return SequenceBlock.above(states, next.shards(), null, refusals);
        }
        drawn.requireOwnIds(refusals);
        drawn.warnOfCanary(remarks);
        return SequenceBlock.above(states, next.shards(), request.slicing().towards(next), refusals);
    }

    private Slicing newSlicing() {
        Slicing old = request.slicing();
        Placement placement = request.plan().placement();
        int shards = target.shards().size();
        String column = old.keyColumns().get(old.column());
        if (placement != null
                && !placement.column().equals(column)
                && !Table.spelled(placement.column()).equals(column)) {
            throw ProblemException.refused(
                    "bad_placement",
                    "the dataset's slices follow " + column + ", so a move cannot place records by "
                            + placement.column(),
                    "use " + column + ", or release the dataset and adopt it with that placement");
        }
        List<Long> ownBounds = shards == 1 ? List.of() : old.bounds();
        return DatasetCheck.requirePlaceable(
                new Slicing(
                        old.keyColumns(),
                        old.column(),
                        old.type(),
                        placement == null ? old.rule() : placement.rule(),
                        placement == null ? ownBounds : placement.bounds(),
                        shards,
                        null),
                "the column " + column);
    }

    private static void warnOfComputedNames(Origin origin, Remarks remarks) {
        origin.cargo().objects().stream()
                .filter(each -> SqlText.computesStatements(Objects.toString(each.body(), "")))
                .forEach(function -> remarks.warn(
                        "crossing",
                        "the " + function.label()
                                + " is carried over, and puts a statement together at run time, so plan cannot tell which tables it uses",
                        "see that they all move, or name them in its text"));
    }

    /** Such a tool takes a database without its table for one that is new, and runs its scripts again. */
    private void requireHistories(Origin origin, Refusals refusals) {
        List<String> staying =
                inspector.onEveryShard(request.store(), (session, _) -> SchemaHistories.tables(session)).stream()
                        .flatMap(List::stream)
                        .distinct()
                        .filter(table -> !origin.mapping().has(table))
                        .toList();
        List<List<String>> held = inspector.onEveryShard(target, (session, _) -> SchemaHistories.tables(session));
        for (int shard = 0; shard < held.size(); shard++) {
            for (String table : staying) {
                if (!held.get(shard).contains(table)) {
                    refusals.add(
                            "missing_object",
                            target.shardName(shard) + " lacks " + table
                                    + ", so after cutover Flyway or Liquibase would run old scripts again there",
                            "copy it there with pg_dump -t " + table
                                    + ", and again after each script that runs before cutover");
                }
            }
        }
    }

    /** Records of different old shards are tried together only if they will share a shard, where they could collide. */
    private List<Origin.Sample> samples(Slicing slicing, Origin origin) {
        Names names = Names.of(request.plan().dataset());
        return inspector.onSomeShards(
                request.store(),
                (session, _) -> Origin.sample(session, names, SampledRecords.of(names, slicing.keyColumns(), origin)),
                sample -> slicing.shards() > 1 && sample.size() > 0 ? Inspector.ENOUGH_SAMPLED : sample.size());
    }

    private MoveSchema transplant(
            Groundwork groundwork, NewShardRehearsal.Outcome outcome, List<PlannedFact> definitions) {
        Origin origin = groundwork.origins().getFirst();
        List<SequenceBlock> blocks = groundwork.blocks();
        List<Long> leastEpochs = inspector.onEveryShard(
                request.store(),
                (session, _) -> LeastEpoch.of(session, Names.of(request.plan().dataset())));
        return new MoveSchema(
                MoveSchema.FORMAT,
                origin.keyColumns(),
                origin.mapping().fields(),
                origin.fields(),
                outcome.create(),
                IntStream.range(0, target.shards().size())
                        .mapToObj(shard -> Sql.lines(blocks, block -> block.onNewShard(shard)))
                        .toList(),
                Stream.concat(
                                origin.cargo().afterCopy().stream()
                                        .map(index -> new MoveSchema.Index(
                                                index.qualifiedName(),
                                                index.sql()
                                                        .replaceFirst("^CREATE INDEX", "CREATE INDEX CONCURRENTLY"))),
                                origin.remainder().refreshes(origin.cargo()).stream())
                        .toList(),
                outcome.atContract(),
                Sql.script(List.of(origin.triggers().guard(), Sql.lines(blocks, SequenceBlock::capOld))),
                Sql.script(List.of(origin.triggers().restore(), Sql.lines(blocks, SequenceBlock::uncapOld))),
                blocks.stream().map(SequenceBlock::afterRemoval).toList(),
                wholeRows(origin, outcome),
                definitions,
                Collections.max(leastEpochs),
                new MoveSchema.Demands(
                        origin.sortedKeys(),
                        settingsOf(origin).names(),
                        WholeDatabase.isHeldBy(request.layout()),
                        request.plan().keepsOldDatabase(),
                        groundwork.varying()));
    }

    /** The rehearsal knows which tables the new layout keeps whole, and the old store how it spells their types. */
    private Map<String, String> wholeRows(Origin origin, NewShardRehearsal.Outcome outcome) {
        Blueprint rehearsed = outcome.blueprint();
        if (rehearsed == null) {
            return Group.rowDefinitions(origin.mapping());
        }
        Map<String, String> rows =
                new TreeMap<>(RecordForm.alone("", request.slicing().keyColumns(), origin.mapping())
                        .rowDefinitions());
        rows.keySet().retainAll(RecordForm.of(rehearsed).rowDefinitions().keySet());
        return rows;
    }

    private static Map<String, String> fingerprints(NewShardRehearsal.Outcome outcome) {
        Map<String, String> all = new TreeMap<>();
        outcome.missing().forEach(label -> all.put(label, ""));
        all.put("what must be created", outcome.create());
        return all;
    }

    private static void requireAlike(StoreSpec store, List<Map<String, String>> shards, String next) {
        Map<String, String> first = shards.getFirst();
        for (int shard = 1; shard < shards.size(); shard++) {
            Map<String, String> other = shards.get(shard);
            List<String> differing = Stream.concat(first.keySet().stream(), other.keySet().stream())
                    .filter(label -> !Objects.equals(first.get(label), other.get(label)))
                    .distinct()
                    .limit(NAMES_SHOWN)
                    .toList();
            if (!differing.isEmpty()) {
                throw ProblemException.refused(
                        "shards_differ",
                        store.shardName(shard) + " differs from " + store.shardName(0) + " in: "
                                + String.join("; ", differing),
                        next);
            }
        }
    }
}
