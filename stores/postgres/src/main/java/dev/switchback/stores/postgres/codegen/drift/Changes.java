package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Remedies;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What has been done to a migration's tables behind its back. */
public record Changes(Session session, Names names) {
    private static final int NAMED = 10;
    private static final Blocker VOID = Blocker.of(
            "verdict_void",
            "since verification began, a shadow read found a difference, one of our triggers was disabled or changed, a store lost records, or our functions were upgraded",
            "run verify");

    /** A column that was added has no {@code was}, and one that was dropped no {@code now}. */
    public record Column(
            String relation, @Nullable String was, @Nullable String now) {}

    /**
     * Any other definition, as in facts.sql. One that is not {@code unsettled} belongs to an object that has come into use.
     *
     * @param root null for an object that stands alone
     * @param make brings another server to {@code now}; null if that cannot be done at once
     */
    public record Redefined(
            String holder,
            String kind,
            String name,
            @Nullable String root,
            @Nullable String was,
            @Nullable String now,
            @Nullable String make,
            @Nullable String unmake,
            boolean unsettled,
            boolean addedAndRenamed,
            boolean emptyPartition) {
        public FactKey key() {
            return new FactKey(holder, kind, name);
        }

        public boolean isOnlyValidated() {
            return now != null && now.startsWith("FOREIGN KEY") && (now + " NOT VALID").equals(was);
        }

        public String inWords() {
            if (was != null && now != null) {
                return key().label() + " has changed";
            }
            if (key().concernsHiddenRows()) {
                return holder + (was == null ? " is new" : " is gone");
            }
            return holder + (was == null ? " gained the " : " lost the ") + (kind + " " + name).strip();
        }
    }

    public record Found(List<Column> columns, List<Alteration.Rule> rules) {
        public Found without(Predicate<String> table) {
            return new Found(
                    columns.stream()
                            .filter(column -> !table.test(column.relation()))
                            .toList(),
                    rules.stream().filter(rule -> !table.test(rule.relation())).toList());
        }
    }

    /** Since the functions were made. */
    public Found found() {
        return new Found(
                session.records(names.template().render("codegen/drift/amend#changed_columns"), Column.class),
                session.records(names.template().render("codegen/drift/amend#added_rules"), Alteration.Rule.class));
    }

    public List<Redefined> definitions() {
        return Facts.areKept(session, names)
                ? session.records(names.template().render("shard/changes#definitions"), Redefined.class)
                : List.of();
    }

    /** Those that any of the tables has gained, whether or not the other layout must be given them. */
    public List<Redefined> gainedRules() {
        return Facts.areKept(session, names)
                ? session.records(
                        names.template()
                                .with("rules", new SqlTemplate().render("codegen/drift/facts#rules"))
                                .render("shard/changes#gained_rules"),
                        Redefined.class)
                : List.of();
    }

    /** Leaves a mark of the catalog's state on this disk, and gives it. An earlier release's functions keep none. */
    public List<String> noteSurvey() {
        return keepsSurveys() ? session.texts(names.template().render("shard/changes#note_survey")) : List.of();
    }

    /** Whether this disk is from after one of these. */
    public boolean hasHadSurvey(List<String> marks) {
        return keepsSurveys()
                && session.isTrue(
                        names.template().render("shard/changes#was_surveyed"), (Object) marks.toArray(String[]::new));
    }

    private boolean keepsSurveys() {
        return session.hasRelation(names.code() + ".surveyed");
    }

    /** The columns of the table that have lost theirs. */
    public List<String> droppedDefaults(String table) {
        return definitions().stream()
                .filter(each -> each.holder().equals(table) && each.kind().equals("default of") && each.now() == null)
                .map(Redefined::name)
                .toList();
    }

    public List<String> inWords() {
        return !areKnown()
                ? List.of()
                : Stream.concat(
                                session.texts(names.template().render("shard/changes#in_words")).stream(),
                                definitions().stream()
                                        .filter(Redefined::unsettled)
                                        .map(Redefined::inWords))
                        .toList();
    }

    /** What stands against the verdict, if anything does. */
    public Optional<Blocker> fault(
            CodeVersion stamp,
            @Nullable Amendment wanted,
            boolean shapeChanged,
            List<String> disabled,
            Optional<Blocker> voided) {
        Optional<Blocker> ahead = stamp.aheadOf(wanted);
        if (ahead.isPresent()) {
            return ahead;
        }
        if (stamp.hasYetToFinish(wanted)) {
            return Optional.of(Blocker.of(
                    "schema_changed",
                    "the amendment has not yet been carried out",
                    "wait for it, or correct it and run amend again"));
        }
        if (shapeChanged) {
            // Functions of format 3 take this stamp for a setting, and are not replaced while they see a change.
            Facts.agree(
                    session,
                    names,
                    definitions().stream()
                            .map(Redefined::key)
                            .filter(key -> key.name().endsWith(": pg_attver"))
                            .toList());
            List<String> changes = inWords();
            return new HiddenDependencies(session, names)
                    .ofTheNewLayout()
                    .or(() -> Optional.of(Blocker.of(
                            "schema_changed",
                            changes.isEmpty() ? "a migrating table has been altered" : some(changes),
                            hasOnlyGainedPartitionsInAMove()
                                    ? Remedies.AMENDED_UNASKED
                                    : "run amend, or undo the change and run verify")));
        }
        if (!disabled.isEmpty()) {
            return Optional.of(Blocker.of(
                    "verdict_void",
                    "writes may be passing the mirror by, because our triggers are disabled: "
                            + String.join(", ", disabled),
                    "run verify, which enables them"));
        }
        return voided;
    }

    /** For one that {@code amend} can take back. That would carry every other change too, so it may need the operator. */
    public Blocker ofALostAmendment(boolean shapeChanged) {
        return Blocker.of(
                "schema_changed",
                "the controllers have yet to take back an amendment that their backup lacks",
                !shapeChanged || hasOnlyGainedPartitionsInAMove() ? Remedies.AMENDED_UNASKED : "run amend");
    }

    private boolean hasOnlyGainedPartitionsInAMove() {
        return Facts.areKept(session, names)
                && session.hasSchema(names.move())
                && session.isTrue(names.template().render("shard/changes#only_gained_partitions"));
    }

    private static String some(List<String> changes) {
        return String.join("; ", changes.subList(0, Math.min(changes.size(), NAMED)))
                + (changes.size() > NAMED ? "; and " + (changes.size() - NAMED) + " more" : "");
    }

    /**
     * The latest change of the fingerprint since the functions were made, in words. It may have come since the look
     * began, so the facts are noted again unless they were noted for the digest that the look has seen.
     */
    public Optional<String> lastChange(@Nullable String seen) {
        if (!Facts.areKept(session, names)) {
            return Optional.empty();
        }
        String read = names.template().fill("SELECT coalesce(last_change, '') FROM ${code}.reading");
        List<String> words = session.texts(read + " WHERE fingerprint = ?", seen);
        if (words.isEmpty()) {
            Facts.note(session, names);
            words = session.texts(read);
        }
        return words.stream().filter(each -> !each.isEmpty()).findFirst();
    }

    /** With no change to name, the verdict was struck out or its functions were replaced. */
    public static Blocker voidAfter(Optional<String> change) {
        return change.map(words -> Blocker.of("verdict_void", "since verification began, " + words, "run verify"))
                .orElse(VOID);
    }

    public static Optional<Blocker> ifVoid(boolean verdictVoid) {
        return verdictVoid ? Optional.of(VOID) : Optional.empty();
    }

    /** The first release's functions keep no note of the tables that they were made for. */
    public boolean areKnown() {
        return session.hasRelation(names.code() + ".changed_columns");
    }
}
