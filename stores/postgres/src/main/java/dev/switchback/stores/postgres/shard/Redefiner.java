package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.DefaultPrivileges;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Redefinition;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one shard its store's {@link Redefinition}s. What stands alone comes first, since an added column may use it.
 *
 * @param overrules the disk may be from before the amendment, so a definition of its own is no later change
 */
public record Redefiner(Names names, List<Redefinition> wanted, boolean overrules) {
    private static final List<String> NEED_NO_LOCK = List.of("rights for", "comment on");

    private static final List<String> DEFINE_A_TYPE = List.of("type", "check", "default", "NOT NULL");

    /** An enum's value cannot be used in the transaction that adds it, which only a rehearsal tries. */
    private static final String NOT_YET_COMMITTED = "55P04";

    /** The new layout gets its indexes late, and a setting that names one is given again at contract. */
    private static final String NO_SUCH_INDEX = "42704";

    record Held(
            String holder,
            String kind,
            String name,
            @Nullable String definition,
            boolean altered,
            int amendment) {
        FactKey key() {
            return new FactKey(holder, kind, name);
        }
    }

    public static Redefiner of(Names names, Alteration alteration, boolean oldStore) {
        return new Redefiner(
                names,
                alteration.redefinitions().stream()
                        .filter(each -> each.inOldStore() == oldStore)
                        .sorted(Redefinition.IN_ORDER)
                        .toList(),
                false);
    }

    Redefiner overruling(boolean next) {
        return new Redefiner(names, wanted, next);
    }

    void giveObjects(DatasetShard datasetShard, Installed installed) {
        if (wanted.stream().anyMatch(this::comesFirst)) {
            datasetShard.stepFrom(installed, List.of(), LockMode.WRITERS, session -> {
                giveObjects(session);
                session.commit("");
            });
        }
    }

    /** {@code drops} make way for the rules that this shard will have built again, if it does not have them as amended. */
    void giveTheRest(
            DatasetShard datasetShard,
            Installed installed,
            LockAttempt attempt,
            @Nullable Move move,
            List<Redefinition> drops) {
        if (!wanted.stream().allMatch(this::comesFirst)) {
            datasetShard.stepFrom(installed, installed.tables(), LockMode.EVERYONE, session -> {
                String lock = datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt) + droppingIdleKeys();
                if (move != null && Facts.areKept(session, names)) {
                    new StalePartitions(session, names, wanted).setAside(lock, move);
                }
                droppingOutdated(session, drops).give(session, each -> !comesFirst(each), lock);
                session.commit("");
            });
        }
    }

    private Redefiner droppingOutdated(Session session, List<Redefinition> drops) {
        if (drops.isEmpty() || !Facts.areKept(session, names)) {
            return this;
        }
        Map<FactKey, Held> held = held(session, names);
        return new Redefiner(
                names,
                wanted.stream()
                        .map(each -> drops.stream()
                                .filter(drop -> drop.key().equals(each.key())
                                        && drop.amendment() == each.amendment()
                                        && !isAsWanted(each, held.get(each.key())))
                                .findAny()
                                .orElse(each))
                        .toList(),
                overrules);
    }

    /** In the session's transaction, as is the next. */
    public void giveObjects(Session session) {
        give(session, this::comesFirst, "");
    }

    public void giveTheRest(Session session) {
        give(session, each -> !comesFirst(each), droppingIdleKeys());
    }

    private String droppingIdleKeys() {
        return "\n" + names.template().render("move/move_keys#before_amending");
    }

    /** What cannot be made is looked for last, when whatever uses it is there. A view may use an added column, and what goes may still be in use. */
    private boolean comesFirst(Redefinition each) {
        return each.root() == null
                && each.make() != null
                && !each.key().kind().startsWith("view's ")
                && !(each.definition() == null && each.make().startsWith("DROP "))
                && wanted.stream()
                        .noneMatch(other ->
                                other.key().equals(new FactKey(each.key().holder(), "view", "")));
    }

    private void give(Session session, Predicate<Redefinition> now, String lock) {
        if (wanted.stream().noneMatch(now)) {
            return;
        }
        if (!Facts.areKept(session, names)) {
            throw StoreException.notReady("the functions of an earlier release have yet to be replaced");
        }
        Map<FactKey, Held> before = held(session, names);
        Set<String> newPartitions = wanted.stream()
                .filter(each -> each.key().kind().equals("partition")
                        && each.definition() != null
                        && !before.containsKey(each.key()))
                .map(each -> each.key().name())
                .collect(Collectors.toSet());
        Set<String> lostPartitions = wanted.stream()
                .filter(Redefinition::losesPartition)
                .map(each -> each.key().name())
                .collect(Collectors.toSet());
        List<Redefinition> due = wanted.stream()
                .filter(now)
                .filter(each -> !lostPartitions.contains(each.key().holder()))
                .map(each -> newPartitions.contains(each.key().holder()) ? each.builtAtOnce() : each)
                .filter(each -> !before.containsKey(each.key())
                        || before.get(each.key()).amendment() < each.amendment())
                .map(each -> rebuiltIfOutdated(session, each, before.get(each.key())))
                .toList();
        List<Redefinition> toMake =
                due.stream().filter(each -> mustMake(each, before)).toList();
        if (toMake.stream().anyMatch(each -> !NEED_NO_LOCK.contains(each.key().kind()))) {
            session.execute(lock);
        }
        session.execute("SET LOCAL check_function_bodies = off");
        List<Redefinition> toCompare =
                new ArrayList<>(due.stream().filter(each -> each.make() == null).toList());
        for (Redefinition each : toMake) {
            if (each.isNew() && hasNamesake(session, each.key())) {
                if (!isSame(session, each)) {
                    throw cannotCarry(each, "another " + each.key().kind() + " has its name here");
                }
            } else {
                make(session, each);
                revokeDefaults(session, each);
                noteView(session, each);
            }
        }
        session.execute("SET LOCAL check_function_bodies = on;" + new TrustCode(names).bindGuards());
        if (!toCompare.isEmpty()) {
            Map<FactKey, Held> after = held(session, names);
            toCompare.forEach(each -> requireEqual(each, after.get(each.key())));
        }
        Facts.agree(
                session,
                names,
                Stream.concat(due.stream().map(Redefinition::key), sideEffects(session, before, toMake))
                        .toList());
        due.forEach(each -> session.texts(
                names.template().render("shard/changes#note_carried"),
                each.key().holder(),
                each.key().kind(),
                each.key().name(),
                each.amendment(),
                each.make()));
    }

    /** Every shard had been given such a rule by hand when amend looked, so one that has another under its name is on an earlier disk. */
    private Redefinition rebuiltIfOutdated(Session session, Redefinition each, @Nullable Held held) {
        String build = each.built().make();
        if (!overrules
                || each.make() != null
                || build == null
                || held == null
                || held.definition() == null
                || isAsWanted(each, held)) {
            return each;
        }
        FactKey key = each.key();
        String drop = session.texts(
                        names.template().render("shard/changes#unmake"), key.holder(), key.kind(), key.name())
                .getFirst();
        return new Redefinition(
                each.amendment(), each.inOldStore(), key, each.root(), each.definition(), drop + build, false);
    }

    /** It must go with the new store's tables if the move is removed. */
    private void noteView(Session session, Redefinition made) {
        if (!made.inOldStore() && made.definition() != null && made.key().kind().equals("view")) {
            String view = made.key().holder();
            String type = session.texts("SELECT (pg_identify_object('pg_class'::regclass, ?::regclass, 0)).type", view)
                    .getFirst();
            session.execute(Annexes.noting(names, List.of(new CatalogChange.Added(type, view))));
        }
    }

    /** Such as the comment that goes with a dropped index. */
    private Stream<FactKey> sideEffects(Session session, Map<FactKey, Held> before, List<Redefinition> made) {
        Set<String> holders = made.stream().map(each -> each.key().holder()).collect(Collectors.toSet());
        return holders.isEmpty()
                ? Stream.empty()
                : held(session, names).values().stream()
                        .filter(now -> now.altered() && now.definition() == null && holders.contains(now.holder()))
                        .map(Held::key)
                        .filter(key ->
                                before.containsKey(key) && !before.get(key).altered());
    }

    private boolean mustMake(Redefinition each, Map<FactKey, Held> before) {
        Held held = before.get(each.key());
        if (each.make() == null || each.make().isEmpty()) {
            return false;
        }
        if (isAsWanted(each, held)) {
            // The shard where a trigger was made has it without its guard.
            return each.key().kind().equals("trigger");
        }
        if (!overrules && held != null && held.altered() && !isOfAnAddedColumn(each.key(), before)) {
            throw ProblemException.refused(
                    "schema_changed",
                    each.key().label() + " has been altered again since amend looked at it",
                    "run amend again");
        }
        return true;
    }

    /** A shard that has missed several amendments has just been given the column as the first of them had it. */
    private static boolean isOfAnAddedColumn(FactKey key, Map<FactKey, Held> before) {
        Held column = before.get(new FactKey(key.holder(), "column", key.name()));
        return key.isOfAColumn() && column != null && column.altered();
    }

    /** The other store may use a function or a type of that name for something else, which must be neither written over nor taken for ours. */
    private static boolean hasNamesake(Session session, FactKey key) {
        return switch (key.kind()) {
            case "function", "procedure" -> session.isTrue("SELECT to_regprocedure(?) IS NOT NULL", key.holder());
            case "type" -> session.isTrue("SELECT to_regtype(?) IS NOT NULL", key.holder());
            default -> false;
        };
    }

    private boolean isSame(Session session, Redefinition each) {
        String holder = each.key().holder();
        if (!each.key().kind().equals("type")) {
            String body = session.texts("SELECT prosrc FROM pg_proc WHERE oid = ?::regprocedure", holder)
                    .getFirst();
            return Objects.toString(each.definition()).contains("$" + body + "$");
        }
        session.execute("SAVEPOINT comparing; SET LOCAL search_path = pg_catalog, pg_temp");
        SqlTemplate template = names.template();
        List<String> held = session.texts(
                template.with("objects", template.render("codegen/drift/fact_kinds#objects"))
                        .render("shard/namesakes#defining_a_type"),
                holder);
        session.execute("ROLLBACK TO comparing");
        return Set.copyOf(held)
                .equals(wanted.stream()
                        .filter(fact -> fact.key().holder().equals(holder)
                                && DEFINE_A_TYPE.contains(fact.key().kind()))
                        .map(Redefinition::definition)
                        .filter(Objects::nonNull)
                        .collect(Collectors.toSet()));
    }

    private void make(Session session, Redefinition each) {
        try {
            session.execute("SAVEPOINT redefining;" + statementOf(each) + "\nRELEASE redefining");
        } catch (StoreException e) {
            if (e.getCause() instanceof SQLException cause
                    && (NOT_YET_COMMITTED.equals(cause.getSQLState())
                            || (each.key().kind().equals("setting") && NO_SUCH_INDEX.equals(cause.getSQLState())))) {
                session.execute("ROLLBACK TO redefining");
            } else if (e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED) {
                throw cannotCarry(each, Objects.toString(e.getMessage()));
            } else {
                throw e;
            }
        }
    }

    private String statementOf(Redefinition each) {
        String make = Objects.toString(each.make());
        return each.isNew() && each.key().kind().equals("partition")
                ? "DO "
                        + Sql.literal(names.template()
                                .with("table", Sql.literal(each.key().holder()))
                                .with("statement", Sql.literal(make))
                                .render("shard/make_partition"))
                        + ";"
                : make;
    }

    /** The rights that it has where it was first made are carried after it. */
    private static void revokeDefaults(Session session, Redefinition made) {
        FactKey key = made.key();
        if (made.isNew() && (key.kind().equals("partition") || key.kind().equals("function"))) {
            session.execute(DefaultPrivileges.revokeOn(
                    List.of(key.kind().equals("partition") ? "TABLE " + key.name() : "ROUTINE " + key.holder())));
        }
    }

    private static boolean isAsWanted(Redefinition each, @Nullable Held held) {
        return Objects.equals(held == null ? null : held.definition(), each.definition());
    }

    private static void requireEqual(Redefinition each, @Nullable Held held) {
        if (!isAsWanted(each, held)) {
            throw cannotCarry(each, "amend does not make such a change by itself");
        }
    }

    private static ProblemException cannotCarry(Redefinition each, String because) {
        return ProblemException.refused(
                "cannot_amend",
                each.key().label() + " cannot be carried here: " + because,
                "make the same change on every shard of both layouts and run amend again, or undo it");
    }

    static Map<FactKey, Held> held(Session session, Names names) {
        return session.records(names.template().render("shard/changes#held"), Held.class).stream()
                .collect(Collectors.toMap(Held::key, each -> each, (first, _) -> first));
    }
}
