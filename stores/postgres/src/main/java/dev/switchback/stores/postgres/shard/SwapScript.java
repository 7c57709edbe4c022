package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Handover;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The statements of a {@link TableSwap}. They are written with an empty search path, so that every name has its schema. */
final class SwapScript {
    private static final String INDEX_GUARD = "switchbackix_truncate";

    private final TableSwap swap;
    private final Session session;
    private final Names names;
    private final Map<String, String> waitingNames;
    private final Handover before;
    private final List<Attachment> attached;
    private final List<TableSwap.Dependent> dependents;
    /** What the waiting tables have, by the labels that it will have. */
    private final Map<String, Attachment> ofWaiting = new LinkedHashMap<>();

    private final Map<String, String> originals = new HashMap<>();

    /**
     * @param lastWrites they write adopted tables, so they come once our triggers are whole again
     * @param handover holds once the statements have run
     */
    record Written(String statements, String lastWrites, Handover handover) {}

    private SwapScript(TableSwap swap, Names names) {
        this.swap = swap;
        this.session = swap.session();
        this.names = names;
        waitingNames = Staging.stagedNames(swap.replacements());
        before = Objects.requireNonNullElse(swap.expansion().handover(), Handover.NOT_YET);
        attached = ofWholeTables(swap.namedRelations());
        dependents = before.swapped() ? swap.dependents() : List.of();
        for (Replacement each : swap.replacements()) {
            ofWholeTables(List.of(each.staged())).forEach(held -> ofWaiting.put(held.labelOn(each.table()), held));
        }
        if (before.swapped()) {
            Json.MAPPER
                    .readTree(session.plainQuery(swap.digests(), row -> row.getString(1))
                            .getFirst())
                    .forEachEntry((label, digest) -> {
                        String original = before.originals().get(label);
                        if (original != null
                                && digest.asString().equals(before.digests().get(label))) {
                            originals.put(label, original);
                        }
                    });
        }
    }

    static Written of(TableSwap swap, Names names) {
        Definitions qualifying = new Definitions(swap.session(), List.of(), List.of());
        SwapScript script = new SwapScript(swap, names);
        Written written = new Written(
                script.takeOff() + script.tradePlaces() + script.putOn(),
                script.inUsersZone(script.followNumbers(true)),
                script.handover());
        qualifying.restoreSearchPath();
        return written;
    }

    /** What hangs on a partition stays there. */
    private List<Attachment> ofWholeTables(List<String> relations) {
        return Replacement.attachments(session, relations).stream()
                .filter(each -> each.relation().equals(each.table()))
                .toList();
    }

    private String takeOff() {
        List<String> script = new ArrayList<>();
        // The plan's storage options must not go back to the old table.
        swap.replacements()
                .forEach(each -> script.add(before.swapped() ? each.sameAccess(session) : each.likeness(session)));
        script.add(ofEachPair(Replacement.SCOPE.render("shard/swap_rights#trim_partitions")));
        attached.stream()
                .filter(each -> waitingNames.containsKey(each.table()) && moves(each))
                .forEach(each -> script.add(drop(each)));
        swap.foreignKeys().forEach(key -> script.add(key.drop()));
        dependents.forEach(each -> script.add(Objects.toString(each.release(), "")));
        swap.views().reversed().forEach(view -> script.add(view.drop()));
        swap.sequences().forEach(each -> script.add(each.release()));
        return Sql.script(script);
    }

    private String tradePlaces() {
        List<String> staying = ofWaiting.values().stream()
                .filter(each -> each.kind() == Attachment.Kind.STATISTICS)
                .map(Attachment::name)
                .toList();
        SqlTemplate template = Replacement.SCOPE
                .with(
                        "stayingStatistics",
                        Sql.textArray(Stream.concat(
                                        staying.stream(),
                                        attached.stream()
                                                .filter(each ->
                                                        each.kind() == Attachment.Kind.STATISTICS && !moves(each))
                                                .map(Attachment::name))
                                .toList()))
                .with("sqlName", Sql.literal(names.sql()));
        return ofEachPair(template.render("shard/swap#trade_places"));
    }

    private String putOn() {
        List<String> script =
                new ArrayList<>(List.of(ofEachPair(Replacement.SCOPE.render("shard/swap#mirrors_rights"))));
        swap.sequences().forEach(each -> script.add(each.take()));
        for (TableSwap.View view : swap.views()) {
            script.add(originals.getOrDefault(view.label(), view.sql())
                    + view.giveToOwner()
                    + grantsAndComments(view.name()));
        }
        swap.replacements().forEach(each -> script.add(comments(each.table(), each.staged())));
        attached.forEach(each -> script.add(again(each)));
        // A function's body may count on its caller's search path.
        script.add("SET LOCAL check_function_bodies = off;");
        dependents.forEach(each -> script.add(Objects.toString(each.take(), "")));
        script.addAll(session.texts(Replacement.SCOPE.render("shard/swap_dependents#recompile"), (Object)
                swap.namedRelations().toArray(String[]::new)));
        swap.foreignKeys().forEach(key -> script.add(key.add()));
        script.add(ofEachPair(Replacement.SCOPE.render("shard/swap#publications")));
        script.add(UnvalidatedKeys.remember(names, swap));
        script.add(swap.rights().passOn(session));
        script.add(inUsersZone(followNumbers(false) + "\n" + Sql.lines(swap.views(), TableSwap.View::fill)));
        // Last, because the statements above may need them.
        swap.namedRelations().forEach(relation -> script.add(Replacement.ownersRights(session, relation, relation)));
        return Sql.script(script);
    }

    private String followNumbers(boolean inAdoptedTables) {
        return StoredNumbers.follow(swap.storedNumbers().stream()
                .filter(each -> each.isAdopted() == inAdoptedTables)
                .toList());
    }

    private String inUsersZone(String usersCode) {
        return usersCode.isBlank()
                ? ""
                : names.template().with("statements", usersCode).render("shard/swap_dependents#in_users_zone");
    }

    /** Whether it goes with the name. The rest stays with its table. */
    private boolean moves(Attachment attachment) {
        boolean hasNamesake = ofWaiting.containsKey(attachment.label());
        return !before.own().contains(attachment.label())
                && switch (attachment.kind()) {
                    case POLICY -> true;
                    case TRIGGER -> !attachment.name().equals(INDEX_GUARD);
                    case STATISTICS -> !hasNamesake;
                    case CHECK -> !attachment.valid() && !hasNamesake;
                    // A materialized view's.
                    case UNIQUE, INDEX -> !waitingNames.containsKey(attachment.table()) && attachment.valid();
                    case FOREIGN_KEY -> false;
                };
    }

    private String drop(Attachment attachment) {
        return switch (attachment.kind()) {
            case STATISTICS ->
                Sql.script(session.texts(
                        Replacement.SCOPE.render("shard/replace#drop_statistics"),
                        attachment.table(),
                        attachment.name()));
            case POLICY, TRIGGER -> attachment.dropIfExists();
            default -> attachment.dropConstraintFrom(attachment.table());
        };
    }

    private String again(Attachment attachment) {
        boolean hasNamesake = ofWaiting.containsKey(attachment.label());
        if (attachment.name().equals(INDEX_GUARD)) {
            return hasNamesake ? "" : attachment.statements();
        }
        if (!moves(attachment)) {
            return hasNamesake ? attachment.after() : "";
        }
        String make = originals.getOrDefault(attachment.label(), attachment.sql()) + "\n" + attachment.after();
        return switch (attachment.kind()) {
            // The plan may have given the new table a twin, for those who wrote it while it waited.
            case TRIGGER -> (hasNamesake ? attachment.dropIfExists() : "") + make;
            // The table that waits goes on hiding what it hid.
            case POLICY -> make + SqlText.renamed(attachment.sql(), waitingNames);
            default -> make;
        };
    }

    private Handover handover() {
        if (before.swapped()) {
            return Handover.NOT_YET;
        }
        Map<String, String> made = new HashMap<>();
        swap.views().forEach(view -> made.put(view.label(), view.sql()));
        attached.stream().filter(this::moves).forEach(each -> made.put(each.label(), each.sql()));
        List<String> own = new ArrayList<>(ofWaiting.keySet());
        attached.forEach(each -> own.remove(each.label()));
        return new Handover(true, own, made, Map.of());
    }

    private String ofEachPair(String query) {
        return Sql.lines(swap.replacements(), each -> Sql.script(session.texts(query, each.table(), each.staged())));
    }

    private String grantsAndComments(String relation) {
        return Replacement.grants(session, relation, relation) + comments(relation, relation);
    }

    private String comments(String relation, String successor) {
        return Sql.script(session.texts(
                Replacement.SCOPE.with("clearing", before.swapped()).render("shard/replace#comments"),
                relation,
                successor));
    }
}
