package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.move.AddedCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.AddedColumn;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.model.Annex;
import dev.switchback.stores.postgres.model.CarriedRule;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Widening;
import dev.switchback.stores.postgres.move.schema.BoundValues;
import dev.switchback.stores.postgres.shard.CarriedRules;
import dev.switchback.stores.postgres.shard.Redefiner;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks every shard what has been done to a migration's tables, and decides what the other layout must be given. */
final class AlterationSurvey {
    static final String MAP_IT =
            "give each layout a place for it, write the mapping in the plan, and run amend with --plan FILE";

    private static final String CODE = "cannot_amend";

    private final Inspector inspector;
    private final Inspection.OfAmendment request;
    private final Names names;
    private final Refusals refusals = new Refusals();
    private final Set<AddedColumn> columns = new LinkedHashSet<>();
    private final Set<Rule> rules = new LinkedHashSet<>();
    private final Set<String> changes = new LinkedHashSet<>();
    private final List<CarriedRule> carried = new ArrayList<>();

    private final List<Annex> annexes = new ArrayList<>();
    private final Set<Widening> widenings = new LinkedHashSet<>();
    private final Set<String> oldTables = new HashSet<>();

    /** Those that the new layout has as they are. */
    private final Map<String, KeptTable> kept = new HashMap<>();

    /** Within one store, each replaced table and the one that replaces it, both ways round. */
    private final Map<String, String> twins = new HashMap<>();

    private List<Redefinition> redefinitions = List.of();
    private List<String> droppedColumns = List.of();
    private List<String> surveys = List.of();

    private record KeptTable(Table table, List<String> key) {}

    private record OnShard(
            Changes.Found found,
            List<AddedColumn> added,
            List<String> words,
            List<Changes.Redefined> gainedRules,
            RedefinitionSurvey.OnShard definitions) {}

    private AlterationSurvey(Inspector inspector, Inspection.OfAmendment request) {
        this.inspector = inspector;
        this.request = request;
        this.names = Names.of(request.plan().dataset());
    }

    /** Fails with all that cannot be carried. */
    static AlterationSurvey of(Inspector inspector, Inspection.OfAmendment request) {
        AlterationSurvey survey = new AlterationSurvey(inspector, request);
        survey.run();
        return survey;
    }

    Alteration alteration() {
        return new Alteration(
                Alteration.FORMAT,
                List.copyOf(columns),
                List.copyOf(rules),
                carried,
                List.of(),
                List.of(),
                redefinitions,
                droppedColumns,
                annexes,
                List.copyOf(widenings),
                surveys);
    }

    /** In words. */
    List<String> changes() {
        return List.copyOf(changes);
    }

    private void run() {
        if (request.old().holdsAGroup()) {
            surveyGroup(new AnnexPlanner(inspector, request, Objects.requireNonNull(request.move())));
        }
        Expansion expansion = inspector
                .onShard(request.store(), 0, (session, _) -> findTables(session))
                .expansion();
        Alteration earlier = Alteration.of(request.earlier());
        rules.addAll(earlier.rules());
        widenings.addAll(earlier.widenings());
        Optional.ofNullable(request.alter()).ifPresent(this::widen);
        List<OnShard> shards =
                new ArrayList<>(inspector.onEveryShard(request.store(), (session, _) -> read(session, true)));
        MoveOrders move = request.move();
        if (move != null) {
            shards.addAll(inspector.onEveryShard(move.store(), (session, _) -> read(session, false)));
        }
        shards.forEach(shard -> {
            rules.addAll(shard.found().rules());
            changes.addAll(shard.words());
        });
        shards.stream()
                .flatMap(shard -> shard.found().columns().stream())
                .distinct()
                .forEach(this::refuseUnlessAdded);
        shards.stream()
                .flatMap(shard -> shard.added().stream().filter(added -> !isHalfMadeTwin(added, shard)))
                .distinct()
                .forEach(added -> take(
                        added, shards.stream().allMatch(shard -> shard.added().contains(added))));
        // A shard that was restored, or has yet to be amended, needs the earlier ones too.
        List<AddedColumn> fresh = List.copyOf(columns);
        columns.clear();
        earlier.columns().stream()
                .filter(each -> fresh.stream().noneMatch(other -> isSamePlace(each, other)))
                .forEach(columns::add);
        columns.addAll(fresh);
        if (move != null) {
            requireOneOrder();
            droppedColumns = fresh.isEmpty()
                    ? earlier.droppedColumns()
                    : Stream.concat(droppedIn(request.store(), true), droppedIn(move.store(), false))
                            .toList();
        }
        RedefinitionSurvey redefined = new RedefinitionSurvey(
                request,
                kept.keySet(),
                expansion == null ? List.of() : expansion.replacements(),
                shards.stream().map(OnShard::definitions).toList(),
                annexes.stream()
                        .filter(annex -> !earlier.annexes().contains(annex))
                        .flatMap(annex -> annex.remadeKeys().stream())
                        .map(Rule::key)
                        .toList(),
                refusals);
        if (move == null) {
            shards.getFirst().gainedRules().stream()
                    .filter(rule -> oldTables.contains(rule.holder()))
                    .filter(rule -> shards.stream()
                            .allMatch(shard -> shard.gainedRules().contains(rule)))
                    .forEach(redefined::keep);
            for (Replacement pair : expansion == null ? List.<Replacement>of() : expansion.replacements()) {
                carryToWaitingTable(pair, shards, earlier);
            }
        }
        redefinitions = redefined.all();
        rules.removeIf(redefined::drops);
        rules.addAll(redefined.rebuilt());
        for (Rule rule : List.copyOf(rules)) {
            boolean known = earlier.rules().contains(rule);
            take(rule, known);
            boolean isRemade = redefined.rebuilt().contains(rule)
                    || annexes.stream().anyMatch(annex -> annex.remadeKeys().contains(rule));
            if (move != null && !known && !isRemade && kept.containsKey(rule.relation())) {
                refuseNamesake(rule, move);
            }
        }
        refusals.throwIfAny();
        if (!redefinitions.equals(earlier.redefinitions())) {
            inspector.onEveryShard(request.store(), (session, _) -> tryRedefinitions(session, true));
            if (move != null) {
                inspector.onEveryShard(move.store(), (session, _) -> tryRedefinitions(session, false));
            }
            surveys = Stream.concat(
                            Stream.of(request.store()), Stream.ofNullable(move).map(MoveOrders::store))
                    .flatMap(store ->
                            inspector
                                    .onEveryShard(store, (session, _) -> new Changes(session, names).noteSurvey())
                                    .stream())
                    .flatMap(List::stream)
                    .toList();
        }
    }

    private void widen(String alter) {
        if (request.move() != null || twins.isEmpty()) {
            throw WideningSurvey.notForThisMigration();
        }
        inspector
                .onEveryShard(
                        request.store(),
                        (session, _) -> new WideningSurvey(session.begin(""), oldTables, twins).of(alter))
                .stream()
                .flatMap(List::stream)
                .forEach(each -> {
                    widenings.add(each);
                    changes.add(each.table() + "." + each.column() + " becomes " + each.type());
                });
    }

    /** The earlier amendments' rules stay in, for a shard that has yet to be given them. */
    private void carryToWaitingTable(Replacement pair, List<OnShard> shards, Alteration earlier) {
        List<Rule> gained = shards.stream()
                .flatMap(shard -> Stream.concat(
                        shard.gainedRules().stream(),
                        shard.definitions().changes().stream()
                                .filter(changed -> changed.key().isRule() && changed.now() != null)))
                .filter(rule -> rule.holder().equals(pair.table()))
                .map(rule -> new Rule(pair.staged(), rule.kind(), rule.name()))
                .filter(rule -> !comesWithItsColumn(rule))
                .toList();
        Stream<Rule> known = earlier.carried().stream()
                .map(CarriedRule::rule)
                .filter(rule -> rule.relation().equals(pair.staged()));
        Stream<Rule> noted = inspector
                .onEveryShard(
                        request.store(), (session, _) -> CarriedRules.ofNamedTables(session, names, List.of(pair)))
                .stream()
                .flatMap(List::stream);
        Stream<Rule> defaults = inspector
                .onEveryShard(
                        request.store(),
                        (session, _) -> new WaitingRules(session, pair, List.copyOf(columns)).lackedDefaults())
                .stream()
                .flatMap(List::stream);
        for (Rule rule : Stream.of(known, noted, defaults, gained.stream())
                .flatMap(each -> each)
                .distinct()
                .toList()) {
            Set<List<CarriedRule>> ways = Set.copyOf(inspector.onEveryShard(
                    request.store(),
                    (session, _) -> new WaitingRules(session.begin(""), pair, List.copyOf(columns))
                            .carrying(rule.kind(), rule.name())));
            String label = new Rule(pair.table(), rule.kind(), rule.name()).label();
            if (ways.size() > 1) {
                refusals.add(
                        "shards_differ",
                        label + " is not the same on every shard",
                        "add it to all of them, or to none");
            } else if (carried.addAll(ways.iterator().next()) && gained.contains(rule)) {
                changes.add(label + " goes to " + pair.staged());
            }
        }
    }

    /** The shards that have yet to get such a column lack its NOT NULL too. */
    private boolean comesWithItsColumn(Rule rule) {
        return rule.key().isOfAColumn()
                && columns.stream()
                        .anyMatch(added -> added.table().equals(rule.relation())
                                && added.column().name().equals(rule.name())
                                && added.column().notNull()
                                && startsAlike(added.column()));
    }

    private Stream<String> droppedIn(StoreSpec store, boolean isOld) {
        return inspector
                .onEveryShard(store, (session, shard) -> AddedCode.droppedColumns(session, names, isOld, shard))
                .stream()
                .flatMap(List::stream);
    }

    /** A move carries a record's fields by their places, so each old shard must end with its columns in the same order. */
    private void requireOneOrder() {
        List<AddedColumn> inOld =
                columns.stream().filter(AddedColumn::inOldStore).toList();
        for (String table : inOld.stream().map(AddedColumn::table).distinct().toList()) {
            List<String> added = inOld.stream()
                    .filter(each -> each.table().equals(table))
                    .map(each -> each.column().name())
                    .toList();
            List<List<String>> orders = inspector.onEveryShard(
                    request.store(),
                    (session, _) -> Stream.concat(
                                    Table.names(Table.require(session, table).columns()).stream(), added.stream())
                            .filter(added::contains)
                            .distinct()
                            .toList());
            if (Set.copyOf(orders).size() > 1) {
                refusals.add(
                        "shards_differ",
                        "the columns " + String.join(", ", added) + " came to " + table
                                + " in different orders on the old shards",
                        "where one came too early, add it again under another name, copy its values, drop it and rename the copy");
            }
        }
    }

    /** In a transaction that is rolled back. */
    private Redefiner tryRedefinitions(Session session, boolean oldStore) {
        Alteration alteration = alteration();
        Redefiner redefiner = Redefiner.of(names, alteration, oldStore);
        session.begin("");
        for (Annex annex : annexes) {
            if (!oldStore && !annex.relations().stream().allMatch(session::hasRelation)) {
                session.execute(annex.create());
            }
        }
        redefiner.giveObjects(session);
        session.execute("SET LOCAL lock_timeout = '500ms';"
                + Sql.lines(
                        alteration
                                .columnsIn(oldStore)
                                .filter(each -> Table.require(session, each.table())
                                        .exactColumn(each.column().name())
                                        .isEmpty())
                                .toList(),
                        AddedColumn::statement));
        redefiner.giveTheRest(session);
        return redefiner;
    }

    private void surveyGroup(AnnexPlanner planner) {
        inspector
                .onShard(request.store(), 0, (session, _) -> Table.findAll(session, planner.knownTables()))
                .forEach(table -> kept.put(table.name(), new KeptTable(table, List.of())));
        annexes.addAll(Alteration.of(request.earlier()).annexes());
        planner.plan().ifPresent(annexes::add);
    }

    private Installed findTables(Session session) {
        for (TableSpec spec : request.old().holdsAGroup()
                ? List.<TableSpec>of()
                : request.old().tables()) {
            Table table = Table.require(session, spec.name());
            oldTables.add(table.name());
            if (request.plan().keeps(spec)) {
                kept.put(
                        table.name(),
                        new KeptTable(
                                table,
                                spec.recordKey().stream().map(Table::spelled).toList()));
            }
        }
        Installed installed = Installed.require(session, names);
        if (installed.expansion() != null && request.old().isOnlyAlteredBy(request.plan())) {
            installed.expansion().replacements().forEach(each -> {
                twins.put(each.table(), each.staged());
                twins.put(each.staged(), each.table());
            });
        }
        return installed;
    }

    private OnShard read(Session session, boolean oldStore) {
        Changes seen = new Changes(session, names);
        if (!seen.areKnown()) {
            throw ProblemException.refused(
                    CODE,
                    "an earlier release made its functions, and kept no note of the tables",
                    "undo the change, so that the agents can upgrade them; then make it again");
        }
        int amended = CodeVersion.read(session, names).amendment();
        Predicate<String> isAnnexed =
                holder -> annexes.stream().anyMatch(annex -> annex.amendment() > amended && annex.brings(holder));
        Changes.Found found = seen.found().without(isAnnexed);
        if (request.old().holdsAGroup()) {
            found.columns().stream()
                    .map(Changes.Column::relation)
                    .distinct()
                    .filter(table -> !kept.containsKey(table) && !oldStore)
                    .forEach(table -> refusals.add(
                            CODE,
                            "only the new store has " + table,
                            "drop it there, make it in the old store, and run amend again"));
        }
        if (request.move() != null) {
            new BoundValues(session).requireNoneAdded(found.columns());
        }
        return new OnShard(
                found,
                found.columns().stream()
                        .filter(each -> each.was() == null)
                        .map(each -> new AddedColumn(
                                oldStore,
                                each.relation(),
                                Table.require(session, each.relation()).column(Objects.requireNonNull(each.now()))))
                        .map(added -> added.column().generated()
                                ? withGeneration(session, added)
                                : withFiller(session, added))
                        .toList(),
                seen.inWords(),
                seen.gainedRules(),
                new RedefinitionSurvey.OnShard(
                        oldStore,
                        !found.columns().isEmpty(),
                        seen.definitions().stream()
                                .filter(each -> !isAnnexed.test(each.holder()))
                                .toList(),
                        seen.gainedRules(),
                        Facts.agreedKeys(session, names),
                        request.move() == null
                                || session.isTrue(
                                        names.template().fill("SELECT bool_or(authority) FROM ${move}.fences"))));
    }

    private static boolean startsAlike(Column column) {
        return column.defaultValue() == null ? !column.notNull() : !column.hasComputedDefault();
    }

    /** A group's application owns its migrations, so such a column is taken while nobody reads the new store. */
    private AddedColumn withFiller(Session session, AddedColumn added) {
        Column column = added.column();
        if (!request.old().holdsAGroup()
                || !added.inOldStore()
                || startsAlike(column)
                || !session.isTrue(names.template().render("shard/annexes#is_authority"))) {
            return added;
        }
        String any = "SELECT quote_nullable((SELECT %s FROM %s LIMIT 1))".formatted(column.quoted(), added.table());
        String filler = column.notNull()
                ? session.plainQuery(any, row -> row.getString(1)).getFirst()
                : "NULL";
        return new AddedColumn(true, added.table(), column, filler, null);
    }

    private AddedColumn withGeneration(Session session, AddedColumn added) {
        String clause = session.texts(
                        names.template().render("shard/changes#generation"),
                        added.table(),
                        added.column().name())
                .getFirst();
        return new AddedColumn(added.inOldStore(), added.table(), added.column(), null, clause);
    }

    private void refuseUnlessAdded(Changes.Column changed) {
        if (changed.was() != null) {
            refusals.add(
                    CODE,
                    changed.relation() + "." + changed.was()
                            + " was renamed, retyped or dropped, and a rollback would have to bring it back",
                    "undo that, or run rollback --all; make the change once the migration has ended");
        }
    }

    private void take(AddedColumn added, boolean isOnEveryShard) {
        Column column = added.column();
        String label = added.table() + "." + column.name();
        boolean shared = request.move() == null && kept.containsKey(added.table());
        boolean startsBare = isOnEveryShard && hasABareTwin(added);
        boolean plain = column.generated()
                ? request.move() == null && twins.containsKey(added.table())
                : startsBare || (!column.ownsSequence() && (added.filler() != null || startsAlike(column)));
        if (!shared && !plain) {
            refusals.add(
                    CODE,
                    label
                            + " must allow NULL or have a constant default, or the rows that exist would differ between the layouts",
                    "change its default until contract, or drop it");
        }
        for (AddedColumn each : Stream.concat(Stream.of(added), twinOf(startsBare ? added.bare() : added).stream())
                .toList()) {
            if (columns.stream().anyMatch(other -> isSamePlace(each, other) && !other.equals(each))) {
                refusals.add(
                        "shards_differ",
                        label + " is not the same wherever it has been added",
                        "give it one type, default and NOT NULL");
            }
            columns.add(each);
        }
    }

    /** The waiting table gets such a column's default and NOT NULL once it has the values. */
    private boolean hasABareTwin(AddedColumn added) {
        return !startsAlike(added.column()) && oldTables.contains(added.table()) && twins.containsKey(added.table());
    }

    /** As an amendment leaves it that was broken off. */
    private boolean isHalfMadeTwin(AddedColumn added, OnShard shard) {
        return shard.added().stream()
                .anyMatch(named -> hasABareTwin(named) && twinOf(named.bare()).equals(Optional.of(added)));
    }

    private Optional<AddedColumn> twinOf(AddedColumn added) {
        return request.move() == null
                ? Optional.ofNullable(twins.get(added.table())).map(twin -> added.in(true, twin))
                : Optional.of(added.in(!added.inOldStore(), added.table()))
                        .filter(_ -> kept.containsKey(added.table()));
    }

    private static boolean isSamePlace(AddedColumn one, AddedColumn other) {
        return one.inOldStore() == other.inOldStore()
                && one.table().equals(other.table())
                && one.column().name().equals(other.column().name());
    }

    private void take(Rule rule, boolean known) {
        KeptTable table = kept.get(rule.relation());
        if (table == null) {
            if (!known && !request.planGiven()) {
                refusals.add(
                        CODE,
                        "contract drops " + rule.label()
                                + ", and only you can say what the new tables need in its place",
                        "add that to them, if anything, and run amend with --plan FILE");
            }
        } else if (request.move() != null && annexes.stream().noneMatch(annex -> annex.bringsKey(rule))) {
            carry(rule, table, request.move());
        }
    }

    /** The new store may have rules of its own, and one that has this name would be taken for it. */
    private void refuseNamesake(Rule rule, MoveOrders move) {
        CarriedRule.Described wanted = inspector
                .onShard(request.store(), 0, (session, _) -> CarriedRule.Described.of(session, rule))
                .orElse(null);
        if (wanted != null
                && inspector
                        .onEveryShard(move.store(), (session, _) -> CarriedRule.Described.of(session, rule))
                        .stream()
                        .flatMap(Optional::stream)
                        .anyMatch(held -> !held.readsLike(wanted))) {
            refusals.add(
                    CODE,
                    rule.label() + " cannot be carried, because the new store has another rule of that name",
                    "rename or drop the new store's");
        }
    }

    private void carry(Rule rule, KeptTable table, MoveOrders move) {
        List<Optional<CarriedRule.Described>> described =
                inspector
                        .onEveryShard(request.store(), (session, _) -> CarriedRule.Described.of(session, rule))
                        .stream()
                        .distinct()
                        .toList();
        if (described.size() > 1) {
            refusals.add(
                    "shards_differ",
                    rule.label() + " is not the same on every old shard",
                    "add it to all of them, or to none");
            return;
        }
        CarriedRule.Described found = described.getFirst().orElse(null);
        if (found == null) {
            rules.remove(rule);
            return;
        }
        boolean oneShard =
                request.store().shards().size() == 1 && move.store().shards().size() == 1;
        Optional<CarriedRule> way = CarriedRule.of(rule, found)
                .filter(_ -> !found.isUnique()
                        || oneShard
                        || found.columns()
                                .contains(table.key().get(request.slicing().column())));
        String index = found.indexName();
        way.ifPresentOrElse(
                whole -> carried.addAll(
                        index != null && table.table().partitioned()
                                ? inspector.onShard(
                                        request.store(), 0, (session, _) -> CarriedRule.byPartitions(session, index))
                                : List.of(whole)),
                () -> refusals.add(
                        CODE,
                        rule.label() + " cannot be added to the new store while records arrive there",
                        "drop it until contract. Amend carries NOT NULL, validated checks, and indexes;"
                                + " a unique one must include the placement column"));
    }
}
