package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.shard.Redefiner.Held;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a move's shard has kept from before an amendment, which is made only once every shard has lost them. Nothing
 * tells whether they were dropped or archived, so their rows are kept.
 */
record StalePartitions(Session session, Names names, List<Redefinition> wanted) {
    /** Its bounds overlap another's, or the default partition has rows within them. */
    private static final List<String> PLACE_IS_TAKEN = List.of("42P17", "23514");

    /** In the session's transaction. */
    void setAside(String lock, Move move) {
        if (wanted.stream().noneMatch(Redefinition::isOfAPartition)) {
            return;
        }
        Map<FactKey, Held> held = Redefiner.held(session, names);
        List<Redefinition> lost = wanted.stream()
                .filter(each -> each.isOfAPartition() && isStale(each, held.get(each.key())))
                .toList();
        if (lost.isEmpty()) {
            return;
        }
        session.execute(lock);
        List<Redefinition> cameWithRows = wanted.stream()
                .filter(each -> each.isOfAPartition()
                        && each.definition() != null
                        && emptyStartOf(each).isEmpty()
                        && !session.hasRelation(each.key().name()))
                .toList();
        cameWithRows.forEach(heir -> lost.forEach(each -> renameIfInItsPlace(each, heir, held)));
        List<Redefinition> stale = lost.stream()
                .filter(each -> session.hasRelation(each.key().name()))
                .toList();
        cameWithRows.stream()
                .filter(each -> !session.hasRelation(each.key().name()))
                .forEach(each -> requireNoHeir(each, stale));
        List<String> gone = namesOf(stale.stream());
        session.execute("DO "
                + Sql.literal(names.template()
                        .with("stale", Sql.textArray(gone))
                        .with(
                                "unwanted",
                                Sql.textArray(gone.stream()
                                        .filter(table -> wouldJoin(move, table))
                                        .toList()))
                        .with(
                                "madeAgain",
                                Sql.textArray(namesOf(stale.stream().filter(each -> !each.losesPartition()))))
                        .render("shard/stale_partitions#set_aside")));
        Facts.agree(
                session,
                names,
                held.keySet().stream()
                        .filter(key -> gone.contains(key.kind().equals("partition") ? key.name() : key.holder()))
                        .toList());
    }

    /** If the heir is another table with the same bounds, the readmit's whole comparison gives this one its rows. */
    private void renameIfInItsPlace(Redefinition lost, Redefinition heir, Map<FactKey, Held> held) {
        String name = lost.key().name();
        String heirsName = heir.key().name();
        if (lost.losesPartition()
                && lost.key().holder().equals(heir.key().holder())
                && Objects.equals(Objects.requireNonNull(held.get(lost.key())).definition(), heir.definition())) {
            session.texts(names.template().render("shard/stale_partitions#renaming"), heirsName, name)
                    .forEach(session::execute);
        }
    }

    /** Whether a group would take the detached table for a new one. */
    private static boolean wouldJoin(Move move, String table) {
        return move.transplant().takesWholeDatabase()
                && Alteration.of(move.amendment()).annexes().stream()
                        .noneMatch(annex -> annex.tables().contains(table));
    }

    private boolean isStale(Redefinition partition, @Nullable Held held) {
        if (held == null || held.definition() == null || held.altered()) {
            return false;
        }
        if (partition.losesPartition()) {
            return held.amendment() < partition.amendment();
        }
        // No shard had one of this name when it began, so one that was agreed before that is its namesake.
        return emptyStartOf(partition)
                        .filter(start -> held.amendment() < start.amendment())
                        .isPresent()
                && (!held.definition().equals(partition.definition()) || hasRows(partition));
    }

    /** No write brought the rows that a partition came with, so a readmit would not send them. They may be a stale one's. */
    private void requireNoHeir(Redefinition cameWithRows, List<Redefinition> stale) {
        List<String> beside = namesOf(stale.stream()
                .filter(each -> each.key().holder().equals(cameWithRows.key().holder()) && hasRows(each)));
        if (!beside.isEmpty() && mayTakeAnothersPlace(cameWithRows)) {
            String heir = cameWithRows.key().name();
            throw ProblemException.refused(
                    "cannot_amend",
                    "this disk lacks the partition " + heir + ", which may be the same table as its "
                            + String.join(" or ", beside),
                    "on this server, rename that to " + heir
                            + " if it was renamed, or detach it if its records were dropped; the link then opens by itself");
        }
    }

    private boolean mayTakeAnothersPlace(Redefinition partition) {
        session.execute("SAVEPOINT probing");
        try {
            session.execute(Objects.toString(partition.make(), ""));
            return Objects.toString(partition.definition()).matches("(?s).* DEFAULT( PARTITION BY .*)?");
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            return e.getCause() instanceof SQLException cause && PLACE_IS_TAKEN.contains(cause.getSQLState());
        } finally {
            session.execute("ROLLBACK TO probing");
        }
    }

    private Optional<Redefinition> emptyStartOf(Redefinition partition) {
        return wanted.stream().filter(partition.emptyStart()::isInPlaceOf).findAny();
    }

    private boolean hasRows(Redefinition partition) {
        return session.isTrue(
                names.template().render("shard/stale_partitions#has_rows"),
                partition.key().name());
    }

    private static List<String> namesOf(Stream<Redefinition> partitions) {
        return partitions.map(each -> each.key().name()).toList();
    }
}
