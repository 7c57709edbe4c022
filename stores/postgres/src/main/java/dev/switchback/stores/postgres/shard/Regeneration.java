package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.drift.Carry;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.drift.Spellings;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.AddedColumn;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.KeptAmendment;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a server's functions again in the middle of a migration: for an amendment, because an earlier release made them, or
 * because a name in them has changed.
 *
 * @param move present if the other layout is in another store
 * @param unasked the amendment is this shard's own, under the number that it has already
 */
public record Regeneration(
        DatasetShard datasetShard,
        Layout old,
        Layout next,
        @Nullable Move move,
        @Nullable Amendment amendment,
        boolean unasked) {

    public Regeneration(
            DatasetShard datasetShard, Layout old, Layout next, @Nullable Move move, @Nullable Amendment amendment) {
        this(datasetShard, old, next, move, amendment, false);
    }

    public void run(LockAttempt attempt) {
        run(attempt, _ -> {});
    }

    /** {@code beforeUpgrade} runs first in a transaction that is to replace an earlier release's functions. */
    public void run(LockAttempt attempt, Consumer<Session> beforeUpgrade) {
        Installed installed = datasetShard.installed().orElseThrow();
        prepare(installed, attempt)
                .ifPresent(stamp -> datasetShard.stepFrom(installed, installed.tables(), LockMode.WRITERS, session -> {
                    if (stamp.isOfEarlierRelease()) {
                        beforeUpgrade.accept(session);
                    }
                    swap(session, installed, amends(stamp), attempt);
                }));
    }

    /** The part of {@link #run} that takes long, and that changes nothing for traffic. */
    public void prepare(LockAttempt attempt) {
        prepare(datasetShard.installed().orElseThrow(), attempt);
    }

    /** Gives the present functions' stamp, if they are to be replaced. */
    private Optional<CodeVersion> prepare(Installed installed, LockAttempt attempt) {
        CodeVersion stamp;
        List<AddedColumn> missing;
        boolean restarted;
        boolean mayBeEarlier;
        Annexes annexes;
        try (Session session = datasetShard.server().brief()) {
            stamp = CodeVersion.read(session, datasetShard.names());
            if (!takesPart(session, installed)
                    // In one database the next swap's own carrying would write over them.
                    || (move == null && stamp.valuesOwed() && OwedValues.areDue(session, datasetShard.names()))
                    || stamp.amendment() > CodeVersion.numberOf(amendment)
                    || !(amends(stamp) || stamp.isOfEarlierRelease() || isRespelled(session))) {
                return Optional.empty();
            }
            annexes = Annexes.read(session, datasetShard, installed, move);
            annexes.create();
            missing = missingColumns(session);
            restarted = hasRestarted(session, installed);
            mayBeEarlier = restarted
                    && !new Changes(session, datasetShard.names())
                            .hasHadSurvey(Alteration.of(amendment).surveys());
        }
        Redefiner redefiner = Redefiner.of(datasetShard.names(), Alteration.of(amendment), isInOldStore())
                .overruling(mayBeEarlier);
        if (amends(stamp)) {
            redefiner.giveObjects(datasetShard, installed);
            annexes.dropIdleKeys(stamp.amendment(), attempt);
            if (restarted && move != null && move.isOld()) {
                new LostSequences(datasetShard, move).make(stamp.amendment());
            }
        }
        if (!missing.isEmpty()) {
            // By itself, because it locks readers out too. The present functions go on as if the columns were not
            // there.
            List<String> tables =
                    missing.stream().map(AddedColumn::table).distinct().toList();
            datasetShard.stepFrom(installed, tables, LockMode.EVERYONE, session -> {
                session.commit(datasetShard.lock(tables, LockMode.EVERYONE, attempt)
                        + Sql.lines(missing, AddedColumn::statement));
            });
        }
        if (amends(stamp)) {
            // Each old shard had the amended rules when amend looked, so one that differs is on an earlier disk.
            List<Redefinition> drops =
                    move != null && move.isOld() ? Alteration.of(amendment).dropsOfRebuiltRules() : List.of();
            redefiner.giveTheRest(datasetShard, installed, attempt, move, drops);
            Carry carry;
            try (Session session = datasetShard.server().background()) {
                if (!datasetShard.beginFrom(installed, session)) {
                    return Optional.empty();
                }
                Changes.Found changes = changesToCarry(session, installed);
                carry = new Carry(blueprint(session, installed), changes);
            }
            new AddedValues(datasetShard, installed, carry)
                    .find(attempt, Alteration.of(amendment).droppedColumns());
        }
        return Optional.of(stamp);
    }

    /** Commits the session's transaction, unless the functions have to wait. */
    void swap(Session session, Installed installed, boolean amending, LockAttempt attempt) {
        Annexes annexes = Annexes.read(session, datasetShard, installed, move);
        List<String> tables = Stream.concat(installed.tables().stream(), annexes.tables().stream())
                .toList();
        // It keeps out every ALTER and no writer, so the seal covers no change that was not looked at.
        session.execute("LOCK TABLE " + String.join(", ", tables) + " IN SHARE UPDATE EXCLUSIVE MODE");
        String renames = "";
        ServedTables served = new ServedTables(session, datasetShard, installed);
        if (!amending
                && session.isTrue(datasetShard.names().template().render("codegen/drift/amend#shape_changed"))
                && !isRespelled(session)) {
            Unamended unamended = new Unamended(session, datasetShard.names(), old, next);
            renames = unamended.takeBackRenames(datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt));
            Optional<AgreedTables> agreed = unamended.agreedTables(served);
            if (agreed.isEmpty()) {
                return;
            }
            agreed.get().set(session);
        } else if (!amending) {
            AgreedTables.of(served.differing(table -> table)).set(session);
        }
        Changes.Found changes = amending ? changesToCarry(session, installed) : null;
        Blueprint blueprint = blueprint(session, installed);
        if (changes != null) {
            requireCovered(changes, blueprint);
        }
        if (changes != null
                && !new AddedValues(datasetShard, installed, new Carry(blueprint, changes)).areFound(session)) {
            // The shard still looks outdated, so the next turn scans again.
            return;
        }
        if (amending && widen(session, tables, attempt)) {
            blueprint = blueprint(session, installed);
        }
        int amended = CodeVersion.read(session, datasetShard.names()).amendment();
        CodeSwap code = new CodeSwap(datasetShard.names());
        code.prepare(session, blueprint);
        Facts.inherit(session, code.names());
        annexes.prepare(session, blueprint, amended);
        if (changes != null) {
            Facts.agree(
                    session,
                    datasetShard.names(),
                    changes.rules().stream().map(Alteration.Rule::key).toList());
        }
        String carry = changes == null ? "" : new Carry(blueprint, changes).statements(session, code.names());
        if (amending) {
            new AttachedPartitions(blueprint).owe(session);
        }
        String owed = OwedValues.takeOver(session, blueprint, code);
        // An old shard lacks one only on a disk from before it.
        boolean mayLackRules =
                !isInOldStore() || Alteration.of(amendment).carried().stream().anyMatch(rule -> !rule.isIn(session));
        List<String> locked = Stream.concat(
                        tables.stream(), Stream.of(datasetShard.names().state() + ".versions"))
                .toList();
        session.commit(datasetShard.lock(locked, annexes.sequences(), LockMode.WRITERS, attempt)
                + annexes.statements(blueprint)
                + code.activate(blueprint)
                + carry
                + owed
                + CodeVersion.of(amendment, mayLackRules)
                        .owingValues(!owed.isEmpty())
                        .statements(datasetShard.names())
                + (amending && move != null
                        ? datasetShard.names().template().render("move/move_disputes#break_journal")
                        : "")
                + KeptAmendment.statement(move, datasetShard.names())
                + code.dropOld()
                + code.seal()
                + renames);
    }

    /** The present functions would cut a longer value, so their successors are made under the same lock. */
    private boolean widen(Session session, List<String> tables, LockAttempt attempt) {
        String statements = Sql.script(Alteration.of(amendment).widenings().stream()
                .flatMap(each -> each.statement(session).stream())
                .toList());
        if (!statements.isEmpty()) {
            session.execute(datasetShard.lock(tables, LockMode.EVERYONE, attempt)
                    + DeferredDrops.unpin(datasetShard.names().code())
                    + statements);
        }
        return !statements.isEmpty();
    }

    private boolean hasRestarted(Session session, Installed installed) {
        return move == null
                ? !installed.admitted()
                : session.isTrue(datasetShard.names().template().render("move/move_disputes#in_doubt"));
    }

    /**
     * A group's restored old store may have been given later migrations together with this amendment's tables. No {@code amend} could
     * carry those while it is closed, so the transaction's blueprints leave them out, and they stay changes.
     */
    private Changes.Found changesToCarry(Session session, Installed installed) {
        Changes.Found all = Annexes.read(session, datasetShard, installed, move)
                .others(new Changes(session, datasetShard.names()).found());
        if (move == null || !move.isOld() || !old.holdsAGroup() || !hasRestarted(session, installed)) {
            return all;
        }
        List<Changes.Column> later = all.columns().stream()
                .filter(changed -> changed.was() == null && !isAmended(changed))
                .toList();
        AgreedTables.without(later.stream()
                        .map(column -> new DropTarget(column.relation(), column.now()))
                        .toList())
                .set(session);
        return new Changes.Found(
                all.columns().stream().filter(each -> !later.contains(each)).toList(),
                all.rules().stream()
                        .filter(Alteration.of(amendment).rules()::contains)
                        .toList());
    }

    private boolean isAmended(Changes.Column changed) {
        return changed.was() == null
                && Alteration.of(amendment)
                        .columnsIn(isInOldStore())
                        .anyMatch(each -> each.table().equals(changed.relation())
                                && each.column().name().equals(changed.now()));
    }

    public Blueprint blueprint(Session session, Installed installed) {
        return move != null
                ? Blueprint.ofMove(
                        session,
                        move,
                        Keys.installed(session, datasetShard.names(), datasetShard.slicing()),
                        installed,
                        old)
                : datasetShard.blueprint(
                        session,
                        installed,
                        old,
                        next,
                        Objects.requireNonNull(installed.expansion()),
                        installed.attached());
    }

    public List<AddedColumn> missingColumns(Session session) {
        return Alteration.of(amendment)
                .columnsIn(isInOldStore())
                .filter(each -> Table.require(session, each.table())
                        .exactColumn(each.column().name())
                        .isEmpty())
                .toList();
    }

    private void requireCovered(Changes.Found changes, Blueprint blueprint) {
        Alteration alteration = Alteration.of(amendment);
        boolean sameRecord = move == null
                || Sql.list(blueprint.old().fields(), Column::definition)
                        .equals(Sql.list(alteration.record(), Column::definition));
        if (!changes.columns().stream().allMatch(this::isAmended)
                || !alteration.rules().containsAll(changes.rules())
                || !sameRecord) {
            throw ProblemException.refused(
                    "schema_changed", "a table has been altered again since amend looked at it", "run amend again");
        }
    }

    /** Late orders may be about a migration that has ended. */
    private boolean takesPart(Session session, Installed installed) {
        return move == null
                ? next.id().equals(installed.mirror())
                : Moving.read(session, datasetShard.names())
                        .filter(moving -> moving.structures()
                                        .equals(move.design().structures())
                                && (move.isOld()
                                        ? moving.layout().value() <= next.id().value()
                                        : moving.layout().equals(next.id())))
                        .isPresent();
    }

    /** A move's other store would keep the earlier name, so there the change waits to be undone. */
    private boolean isRespelled(Session session) {
        return move == null && new Spellings(session, datasetShard.names()).callForRefit();
    }

    private boolean amends(CodeVersion stamp) {
        return unasked || stamp.lacks(amendment);
    }

    private boolean isInOldStore() {
        return move == null || move.isOld();
    }
}
