package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.drift.Changes.Redefined;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which stores must be given each definition that has changed on some shard. */
final class RedefinitionSurvey {
    private static final String AS_IT_IS = "";
    private static final Set<String> BELONGINGS = Set.of("owner", "rights for", "comment on");

    private final Inspection.OfAmendment request;
    private final Set<String> kept;
    private final List<Replacement> replacements;
    private final Refusals refusals;
    private final List<OnShard> shards;
    private final List<FactKey> remadeKeys;
    private final List<Redefinition> fresh = new ArrayList<>();
    private final List<Rule> rebuilt = new ArrayList<>();

    /** @param agreed the keys of the definitions that it had before */
    record OnShard(
            boolean inOldStore,
            boolean gainedColumns,
            List<Redefined> changes,
            List<Redefined> gainedRules,
            Set<FactKey> agreed,
            boolean serves) {}

    /** {@code kept} has the old tables that the new layout has as they are. {@code remadeKeys} reach a group's new store with an annex. */
    RedefinitionSurvey(
            Inspection.OfAmendment request,
            Set<String> kept,
            List<Replacement> replacements,
            List<OnShard> shards,
            List<FactKey> remadeKeys,
            Refusals refusals) {
        this.request = request;
        this.kept = kept;
        this.replacements = replacements;
        this.shards = shards;
        this.remadeKeys = remadeKeys;
        this.refusals = refusals;
        Map<FactKey, Redefined> inOld = changesIn(true);
        Map<FactKey, Redefined> inNew = changesIn(false);
        inOld.values().forEach(change -> take(change, true, inNew.get(change.key())));
        shardsOf(true)
                .flatMap(shard -> shard.gainedRules().stream())
                .filter(gained -> remadeKeys.contains(gained.key()))
                .forEach(this::keep);
        inNew.values().forEach(change -> take(change, false, inOld.get(change.key())));
    }

    /** With the earlier amendments' too, for a shard that was restored or has yet to be amended. */
    List<Redefinition> all() {
        List<Redefinition> before = Alteration.of(request.earlier()).redefinitions().stream()
                .filter(each -> !remadeKeys.contains(each.key()))
                .toList();
        List<Redefinition> partitions =
                fresh.stream().filter(Redefinition::isOfAPartition).toList();
        List<Redefinition> outdated = Stream.concat(
                        fresh.stream(),
                        partitions.stream().filter(each -> !startsEmpty(each)).map(Redefinition::emptyStart))
                .toList();
        return Stream.of(
                        before.stream().filter(earlier -> outdated.stream().noneMatch(earlier::isInPlaceOf)),
                        // A shard may be taking one that an earlier amendment brought just now, and then filling it.
                        partitions.stream()
                                .filter(each -> startsEmpty(each)
                                        && before.stream()
                                                .filter(each::isInPlaceOf)
                                                .allMatch(Redefinition::losesPartition))
                                .map(Redefinition::emptyStart),
                        fresh.stream()
                                .map(each -> before.stream()
                                        .filter(each::isInPlaceOf)
                                        .findAny()
                                        .map(each::following)
                                        .orElse(each)))
                .flatMap(part -> part)
                .toList();
    }

    private boolean startsEmpty(Redefinition partition) {
        return request.move() != null
                && !had(partition.inOldStore(), partition.key())
                && shards.stream()
                        .flatMap(shard -> shard.changes().stream())
                        .filter(change -> change.key().equals(partition.key()))
                        .allMatch(Redefined::emptyPartition);
    }

    /** A rule that every old shard has gained, so that a disk from before it gets it as it loses any that it replaced. */
    void keep(Redefined gained) {
        fresh.add(new Redefinition(number(), true, gained.key(), gained.root(), gained.now(), gained.make(), true)
                .built());
    }

    /** The rules of a move that have changed under their names. The new store drops them, and must then be given them again. */
    List<Rule> rebuilt() {
        return rebuilt;
    }

    boolean drops(Rule rule) {
        return fresh.stream()
                .anyMatch(each -> each.inOldStore()
                        && each.definition() == null
                        && each.key().equals(rule.key()));
    }

    private Map<FactKey, Redefined> changesIn(boolean oldStore) {
        Map<FactKey, Redefined> found = new LinkedHashMap<>();
        shardsOf(oldStore).flatMap(shard -> shard.changes().stream()).forEach(change -> {
            Redefined other = found.putIfAbsent(change.key(), change);
            if (other != null && !isExcused(change)) {
                requireAlike(change, other);
            }
        });
        return found;
    }

    private void requireAlike(Redefined one, Redefined other) {
        if (!Objects.equals(one.now(), other.now())) {
            refusals.add(
                    "shards_differ",
                    one.key().label() + " has been changed in different ways",
                    "make it the same wherever it was changed");
        }
    }

    /** {@code opposite} is the other store's change of the same definition. */
    private void take(Redefined change, boolean inOldStore, @Nullable Redefined opposite) {
        if (request.move() == null && !change.unsettled() && change.root() != null) {
            // It came with a new partition, and the layouts of one store need not be partitioned alike.
            return;
        }
        if (inOldStore || hasPlaceIn(true, change)) {
            requireABlock(change);
        }
        if (change.addedAndRenamed()) {
            requireMadeEverywhere(change);
        }
        give(inOldStore, change, isExcused(change) ? AS_IT_IS : statementFor(change, inOldStore));
        if (request.move() == null) {
            takeInOneStore(change);
        } else if (opposite != null) {
            if (inOldStore && !isExcused(change)) {
                requireAlike(change, opposite);
            }
        } else if (!hasPlaceIn(!inOldStore, change)) {
            if (inOldStore && change.root() != null && !isPlannedAway(change)) {
                requireTheOperatorsWord(change);
            }
        } else if (inOldStore && change.key().isRule() && change.was() != null && change.now() != null) {
            rebuild(change);
        } else if (takesRightsFromTheAuthority(change, inOldStore)) {
            refuseLostRight(change, inOldStore);
        } else if (!isExcused(change)) {
            give(!inOldStore, change, statementFor(change, inOldStore));
        }
    }

    private boolean takesRightsFromTheAuthority(Redefined change, boolean inOldStore) {
        return change.was() != null
                && (change.kind().equals("owner") || (change.kind().equals("rights for") && change.now() == null))
                && shardsOf(inOldStore).noneMatch(OnShard::serves)
                && !hasLostItsHolder(change, inOldStore);
    }

    /** What a restore has left out looks like a REVOKE. Either guess could be wrong, by shutting the application out or letting a role back in. */
    private void refuseLostRight(Redefined change, boolean inOldStore) {
        String undoing = change.kind().equals("owner")
                ? Objects.toString(change.make())
                        .replace(" OWNER TO " + change.now() + ";", " OWNER TO " + change.was() + ";")
                : change.was();
        refusals.add(
                "cannot_amend",
                change.inWords() + " only in the " + (inOldStore ? "old" : "new") + " store, which does not serve",
                "if a restore has left that out, run there as our role: " + undoing
                        + " If it is meant, make the same change in the other store, and run amend again");
    }

    /** Which of an enum's values were renamed is told by their OIDs, whose order a dump does not keep. That is too little to relabel rows by. */
    private void requireMadeEverywhere(Redefined change) {
        if (shards.stream()
                .filter(shard -> shard.agreed().contains(change.key()))
                .anyMatch(shard -> shard.changes().stream().map(Redefined::key).noneMatch(change.key()::equals))) {
            refusals.add(
                    "cannot_amend",
                    change.key().label() + " cannot be carried: its values were both added and renamed",
                    "make the same change on every shard of both layouts and run amend again");
        }
    }

    /** Only {@code start} gives a move's new store a block of a sequence's values to itself. */
    private void requireABlock(Redefined change) {
        MoveOrders move = request.move();
        if (move != null
                && change.kind().equals("sequence")
                && change.was() == null
                && MoveSchema.of(move.design().structures()).sequences().stream()
                        .noneMatch(sequence -> sequence.name().equals(change.holder()))) {
            refusals.add(
                    "cannot_amend",
                    "the moving tables have begun to use the sequence " + change.holder()
                            + ", and both stores would give out the same values of it",
                    "stop using it until contract, or run rollback --all and start again");
        }
    }

    private void rebuild(Redefined change) {
        // A foreign key that was not valid joins the new store at contract, when nothing could validate it.
        if (!change.isOnlyValidated() && !remadeKeys.contains(change.key())) {
            fresh.add(new Redefinition(number(), false, change.key(), change.root(), null, change.unmake(), false));
            rebuilt.add(new Rule(change.holder(), change.kind(), change.name()));
        }
    }

    private void takeInOneStore(Redefined change) {
        for (Replacement each : replacements) {
            if (each.table().equals(change.holder())) {
                giveToReplacement(each, change);
                return;
            }
            if (each.staged().equals(change.holder())) {
                requireInTheOldTableToo(each, change);
                return;
            }
        }
        if (change.root() != null && !kept.contains(change.root())) {
            requireTheOperatorsWord(change);
        }
    }

    /** A rule that has changed under its name is dropped here, and then carried like one that was gained. */
    private void giveToReplacement(Replacement replacement, Redefined change) {
        FactKey key = new FactKey(replacement.staged(), change.kind(), change.name());
        String make = replacement.forWaitingTable(key, change.make());
        String now = change.now();
        // The mirror cannot do without a primary key for a moment.
        Redefined primaryKey = key.isRule() ? primaryKeyAfter(change).orElse(null) : null;
        if (primaryKey != null && Objects.equals(primaryKey.now(), change.was())) {
            make = "ALTER TABLE %s RENAME CONSTRAINT %s TO %s;"
                    .formatted(key.holder(), Sql.identifier(key.name()), Sql.identifier(primaryKey.name()));
        } else if (primaryKey != null) {
            make += "ALTER TABLE %s ADD CONSTRAINT %s %s;"
                    .formatted(key.holder(), Sql.identifier(primaryKey.name()), primaryKey.now());
        }
        if (key.isRule() && !change.equals(primaryKey)) {
            now = null;
        }
        fresh.add(new Redefinition(number(), true, key, replacement.staged(), now, make, false));
    }

    /** The rule itself, or the one that has taken its place under another name. */
    private Optional<Redefined> primaryKeyAfter(Redefined change) {
        Stream<Redefined> successors = shards.stream()
                .flatMap(shard -> shard.gainedRules().stream())
                .filter(gained -> isPrimaryKey(change.was()) && gained.holder().equals(change.holder()));
        return Stream.concat(Stream.of(change), successors)
                .filter(rule -> isPrimaryKey(rule.now()))
                .findFirst();
    }

    private static boolean isPrimaryKey(@Nullable String definition) {
        return definition != null && definition.startsWith("PRIMARY KEY");
    }

    private void requireInTheOldTableToo(Replacement replacement, Redefined change) {
        if (!request.planGiven()) {
            refusals.add(
                    "cannot_amend",
                    "contract would undo the change to " + change.key().label() + ", because it gives that table what "
                            + replacement.table() + " then has",
                    "make the change to " + replacement.table()
                            + ", and either undo it here or run amend with --plan FILE");
        }
    }

    private void requireTheOperatorsWord(Redefined change) {
        if (!request.planGiven()) {
            refusals.add(
                    "cannot_amend",
                    change.inWords()
                            + ", which contract drops, and only you can say what the new tables need in its place",
                    "do that to them, if anything, and run amend with --plan FILE");
        }
    }

    /** Of a move: whether the store has the table or the object, and had this definition if the other store did. */
    private boolean hasPlaceIn(boolean oldStore, Redefined change) {
        if (change.root() != null && !kept.contains(change.root())) {
            return false;
        }
        if (change.root() == null && WholeDatabase.isHeldBy(request.old())) {
            return true;
        }
        if (!change.unsettled()) {
            return shardsOf(!oldStore).anyMatch(OnShard::gainedColumns)
                    || shardsOf(!oldStore)
                            .flatMap(shard -> shard.changes().stream())
                            .anyMatch(user -> user.unsettled() && hasPlaceIn(oldStore, user));
        }
        if (change.key().isOfAColumn() && !had(oldStore, new FactKey(change.holder(), "column", change.name()))) {
            return false;
        }
        boolean hasHolder = shardsOf(oldStore)
                .flatMap(shard -> shard.agreed().stream())
                .anyMatch(key -> key.holder().equals(change.holder()));
        // The new store gets some rules, and their comments and settings, late.
        boolean mayBeLate = change.key().isRule()
                || Set.of("comment on", "setting", "option of").contains(change.kind());
        return hasHolder && (change.was() == null || mayBeLate || had(oldStore, change.key()));
    }

    /** A trigger, policy or right of a kept table that the new store never got, as {@code plan} warned. */
    private boolean isPlannedAway(Redefined change) {
        return kept.contains(change.root())
                && change.was() != null
                && !change.key().isOfAColumn();
    }

    /** The stores' sequences count differently by design, and no statement carries a table that a function reads. */
    private boolean isExcused(Redefined change) {
        return request.planGiven() && change.make() == null && change.root() == null;
    }

    private @Nullable String statementFor(Redefined change, boolean fromOldStore) {
        String make = change.make();
        if (change.now() == null && goesWithItsObject(change, fromOldStore)) {
            return AS_IT_IS;
        }
        if (make == null || change.now() == null) {
            return make;
        }
        if (change.kind().equals("trigger")
                && request.move() != null
                && (change.was() == null
                        || had(fromOldStore, new FactKey(change.holder(), "guard on", change.name())))) {
            return TriggerGuard.guarded(make);
        }
        // Its own rights follow, PUBLIC's among them.
        return change.kind().equals("function") && change.was() == null
                ? make + "REVOKE ALL ON FUNCTION " + change.holder() + " FROM PUBLIC;"
                : make;
    }

    private boolean goesWithItsObject(Redefined gone, boolean fromOldStore) {
        return gone.root() == null && BELONGINGS.contains(gone.kind()) && hasLostItsHolder(gone, fromOldStore);
    }

    private boolean hasLostItsHolder(Redefined gone, boolean fromOldStore) {
        return shardsOf(fromOldStore)
                .flatMap(shard -> shard.changes().stream())
                .anyMatch(other ->
                        other.holder().equals(gone.holder()) && other.kind().equals("owner") && other.now() == null);
    }

    private void give(boolean oldStore, Redefined change, @Nullable String make) {
        fresh.add(new Redefinition(
                number(), oldStore, change.key(), change.root(), change.now(), make, change.was() == null));
        if (change.kind().equals("trigger")) {
            FactKey guard = new FactKey(change.holder(), "guard on", change.name());
            fresh.add(new Redefinition(number(), oldStore, guard, change.root(), null, AS_IT_IS, false));
        }
    }

    private boolean had(boolean oldStore, FactKey key) {
        return shardsOf(oldStore).anyMatch(shard -> shard.agreed().contains(key));
    }

    private Stream<OnShard> shardsOf(boolean oldStore) {
        return shards.stream().filter(shard -> shard.inOldStore() == oldStore);
    }

    private int number() {
        return CodeVersion.numberOf(request.earlier()) + 1;
    }
}
