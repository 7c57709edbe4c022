package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Replacement.Part;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds what a {@link TableSwap} would lose or stumble on. {@code plan} refuses that, and cutover's gate and each swap ask again. */
public record TableSwapCheck(TableSwap tableSwap, Expansion expansion) {
    private static final String CODE = "not_carried";
    private static final String ABOUT_REPLICATION =
            "a subscription follows its table and not the name, so use ALTER TABLE instead, or drop the subscription";

    /** It must be in a transaction. */
    public static TableSwapCheck of(Session session, Names names, List<Replacement> replacements, Expansion expansion) {
        return new TableSwapCheck(TableSwap.read(session, names, replacements, expansion), expansion);
    }

    public void require() {
        List<Blocker> blockers = blockers();
        if (!blockers.isEmpty()) {
            throw new ProblemException(Problem.refused(blockers));
        }
    }

    /** It changes nothing, and locks no table that swaps. */
    List<Blocker> blockers() {
        List<Blocker> blockers = new ArrayList<>();
        Object tables = Replacement.oldTables(tableSwap.replacements());
        tableSwap.dependents().stream()
                .filter(each -> each.take() == null || !expansion.swapped())
                .forEach(each -> blockers.add(Blocker.of(
                        CODE,
                        each.label() + " cannot be carried to the " + (expansion.swapped() ? "old" : "new") + " table",
                        each.replicates() ? ABOUT_REPLICATION : "drop it, and make it again after " + step())));
        session()
                .texts(Replacement.SCOPE.render("shard/replace#beyond_our_rights"), tables)
                .forEach(fact -> blockers.add(Blocker.of(
                        CODE,
                        fact + ", so Switchback's role could not point it at the other table",
                        "make that role a member of the owner's, and let both CREATE in the schema")));
        tableSwap
                .rights()
                .beyondReach(session())
                .forEach(grantor -> blockers.add(Blocker.of(
                        CODE,
                        grantor.fact() + ", and Switchback's role could not grant that again in its name",
                        "run " + grantor.mend() + " or have the owner grant the right instead")));
        blockers.addAll(StoredNumbers.beyondReach(session(), tableSwap.namedRelations()));
        for (Replacement each : tableSwap.replacements()) {
            each.ask(session(), "clashes").forEach(fact -> blockers.add(Blocker.of(CODE, fact, "change it in create")));
            blockers.addAll(session()
                    .query(
                            Replacement.SCOPE.render("shard/replace#unpublishable"),
                            row -> Blocker.of(CODE, row.getString(1), row.getString(2)),
                            each.table(),
                            each.staged()));
            each.ask(session(), "unfinished_rules")
                    .forEach(index -> blockers.add(Blocker.of(
                            CODE,
                            "the build of the unique index " + index + " has not ended, but it refuses duplicates, and "
                                    + step() + " would lose it",
                            "finish it with REINDEX INDEX CONCURRENTLY " + index + ", or drop it")));
            if (expansion.swapped()) {
                // The old table is not meant to have all that the new one has.
                continue;
            }
            if (isPartitioned(each.table())) {
                blockers.add(Blocker.of(
                        CODE,
                        each.table() + " is partitioned, and what hangs on its partitions would be lost",
                        "give the new table another name"));
            }
            compareParts(each, blockers);
            new KeptCasts(session(), each)
                    .find()
                    .forEach(fact -> blockers.add(Blocker.of(
                            CODE,
                            fact + ", and would still do so with the new type",
                            "drop it, and make it again from its own SQL after " + step())));
        }
        undeclaredKeys().stream()
                .filter(key -> !key.valid() && !key.standIns().isEmpty())
                .forEach(key -> blockers.add(Blocker.of(
                        CODE,
                        "the foreign key " + key.name() + " of " + key.table()
                                + " is NOT VALID, which that of a partitioned table cannot be",
                        "validate it, or drop it")));
        return blockers;
    }

    /** The plan's own take the others' places, though they are not there before the copy ends. */
    private List<SwappedKey> undeclaredKeys() {
        return tableSwap.foreignKeys().stream()
                .filter(key -> expansion.heldBack().stream().noneMatch(key::isDeclaredAs))
                .toList();
    }

    private void compareParts(Replacement replacement, List<Blocker> blockers) {
        List<Part> made = Replacement.partsOf(session(), replacement.staged());
        List<Part> present = Replacement.partsOf(session(), replacement.table());
        replacement.parts().stream()
                .filter(part -> namesake(part, present).isEmpty()
                        && namesake(part, made).isPresent())
                .forEach(part -> blockers.add(Blocker.of(
                        CODE,
                        replacement.table() + " has lost its " + part.label() + ", which " + step()
                                + " would bring back",
                        "run amend, or drop it from " + replacement.staged())));
        for (Part part : present) {
            Optional<Part> namesake = namesake(part, made);
            if (namesake.isEmpty() && part.canBeAddedAtContract()) {
                continue;
            }
            if (namesake.isEmpty()) {
                blockers.add(Blocker.of(
                        CODE,
                        "the table that replaces " + replacement.table() + " lacks its " + part.label(),
                        (replacement.parts().contains(part) ? "" : "run amend; or ") + "give it to the new table, "
                                + replacement.staged() + ", or drop it from the old one"));
            } else if (!replacement.parts().contains(part) && !namesake.get().equals(part)) {
                blockers.add(Blocker.of(
                        CODE,
                        "the " + part.label() + " of " + replacement.table() + " has changed since the migration began",
                        "make the same change to " + replacement.staged()));
            }
        }
    }

    private static Optional<Part> namesake(Part part, List<Part> others) {
        return others.stream().filter(each -> each.label().equals(part.label())).findFirst();
    }

    /** Makes what the swap will make, on the new tables and on empty copies of the others, and takes it back. */
    public void tryOut(String scratchSchema) {
        Map<String, String> names = new HashMap<>(Staging.stagedNames(tableSwap.replacements()));
        List<Attachment> attached = Replacement.attachments(session(), tableSwap.namedRelations());
        session().execute("SAVEPOINT trial");
        tableSwap.views().forEach(view -> standIn(view.name(), names, scratchSchema));
        for (SwappedKey key : undeclaredKeys()) {
            for (String table : List.of(key.table(), key.parent())) {
                if (!names.containsKey(table)) {
                    session()
                            .execute("CREATE TABLE " + standIn(table, names, scratchSchema) + " (LIKE " + table
                                    + " INCLUDING INDEXES)");
                }
            }
        }
        tableSwap.views().forEach(view -> attempt(view.label(), view.sql(), names));
        undeclaredKeys()
                .forEach(key -> attempt("foreign key " + key.name() + " on " + key.table(), key.addProved(), names));
        for (Attachment each : attached) {
            if (each.kind() == Attachment.Kind.TRIGGER || each.kind() == Attachment.Kind.POLICY) {
                attempt(each.label(), each.dropIfExists() + each.sql(), names);
            } else if (tableSwap.adds(each)) {
                attempt(each.label(), each.sql(), names);
            }
        }
        session().execute("ROLLBACK TO trial; RELEASE trial");
        tableSwap.storedNumbers().forEach(each -> each.requireWritable(session()));
    }

    /** Each has a schema to itself, because a view's text names its tables' columns without their schemas. */
    private String standIn(String relation, Map<String, String> names, String scratchSchema) {
        String schema = scratchSchema + "_" + names.size();
        session().execute("CREATE SCHEMA " + schema);
        String name = ScratchTables.nameOf(Table.require(session(), relation), schema);
        names.put(relation, name);
        return name;
    }

    private void attempt(String label, String sql, Map<String, String> names) {
        try {
            session().execute(SqlText.renamed(sql, names));
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED
                    ? ProblemException.refused(
                            CODE,
                            "the " + label + " does not fit the new table: " + e.getMessage(),
                            "change one of them, or drop it and make it again after " + step())
                    : e;
        }
    }

    private String step() {
        return expansion.handover() == null ? "contract" : expansion.swapped() ? "the rollback" : "cutover";
    }

    /** What the application will notice. */
    public Remarks remarks() {
        Remarks remarks = new Remarks();
        boolean atCutover = expansion.handover() != null;
        String swap = atCutover ? "Each swap" : "Contract";
        if (!atCutover) {
            remarks.warn(
                    "late_swap",
                    "a plan that also drops a kept table's columns swaps the names only at contract, so SQL cannot try the new tables while there is a way back",
                    "make that change in a migration of its own");
        }
        for (Replacement each : tableSwap.replacements()) {
            remarks.note("At " + (atCutover ? "a full cutover" : "contract") + " the new " + each.table()
                    + " takes the old one's name, owner, grants, sequences, triggers, policies, publications and comments"
                    + (atCutover ? ", and rollback swaps them back" : "") + ". The table without the name waits as "
                    + each.staged() + ".");
            each.ask(session(), "identity_of_later_partitions")
                    .forEach(
                            identity -> remarks.note(
                                    "Each partition of " + each.table() + " gets its " + identity
                                            + ". One that you add later inherits none, so give it that yourself, or subscribers miss its deletes."));
            List<String> retyped = each.ask(session(), "retyped");
            if (!retyped.isEmpty()) {
                remarks.warn(
                        "result_type",
                        step() + " changes " + each.table() + "." + String.join(", ", retyped)
                                + ". As after ALTER TABLE, a statement that was prepared on the server and returns such a column then fails once with 0A000"
                                + (atCutover ? ", and so at each swap, a rollback's too" : ""),
                        "have the application prepare again: pgjdbc does so by itself with autosave=conservative");
            }
            session()
                    .texts(
                            Replacement.SCOPE.render("shard/replace#narrower_referrers"),
                            each.table(),
                            each.staged(),
                            Replacement.oldTables(tableSwap.replacements()))
                    .forEach(column -> remarks.warn(
                            "narrow_reference",
                            column + ", and refers to a column of " + each.table() + " whose type changes",
                            "change its type too"));
            each.ask(session(), "finer").stream()
                    .filter(_ -> atCutover)
                    .forEach(
                            column -> remarks.warn(
                                    "finer_type",
                                    each.table() + "." + column
                                            + " no longer rounds as it did, and from cutover until contract a value that its old type would round is refused",
                                    "have the application write only rounded values until then, or give the plan a short reversible_for"));
            List<Part> made = Replacement.partsOf(session(), each.staged());
            each.parts().stream()
                    .filter(Part::arbiter)
                    .forEach(
                            part -> namesake(part, made)
                                    .filter(other -> !other.equals(part))
                                    .ifPresent(
                                            other -> remarks.warn(
                                                    "unique_rule",
                                                    "the " + part.label() + " changes from " + part.definition()
                                                            + " to " + other.definition(),
                                                    "check that no ON CONFLICT names the old columns, and that nothing needs the old rule")));
        }
        tableSwap.storedNumbers().stream()
                .filter(StoredNumbers::isLarge)
                .flatMap(each -> each.holders().stream())
                .distinct()
                .forEach(holder -> remarks.warn(
                        "long_swap",
                        swap + " keeps its lock while it goes through " + holder
                                + ", whose rows may hold a table's number",
                        "index that column" + StoredNumbers.orDeclare(List.of(holder))));
        if (!tableSwap.views().isEmpty()) {
            remarks.note(swap + " makes these views again: " + Sql.list(tableSwap.views(), TableSwap.View::name) + ".");
        }
        if (!tableSwap.foreignKeys().isEmpty()) {
            remarks.note(
                    swap + " adds these foreign keys again as NOT VALID, and validates them with no lock on writers: "
                            + Sql.list(tableSwap.foreignKeys(), key -> key.name() + " on " + key.table()) + ".");
        }
        return remarks;
    }

    private boolean isPartitioned(String table) {
        return session().isTrue("SELECT relkind = 'p' FROM pg_class WHERE oid = ?::regclass", table);
    }

    private Session session() {
        return tableSwap.session();
    }
}
