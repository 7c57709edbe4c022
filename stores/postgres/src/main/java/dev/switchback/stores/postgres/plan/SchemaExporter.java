package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides what goes to the new store, and when, and says what does not. */
final class SchemaExporter {
    private static final String LEFT = "not_carried";
    private static final String KEYS_OF_A_GROUP =
            "The new store is filled without the foreign keys, and gets them at cutover.";

    /** A concurrent build waits for every older transaction, which for a small table takes far longer than its rows do. */
    private static final long FEW_ROWS = 100_000;

    private final Definitions definitions;
    private final Map<String, MappedTable> moved = new LinkedHashMap<>();
    private final List<String> views;
    private final List<DropTarget> doomed;
    private final Slicing target;
    private final boolean splitsShards;
    private final boolean ofAGroup;
    private final Remarks remarks;
    private final Crossings crossings;
    private final Refusals refusals = new Refusals();
    private final List<Attachment> beforeCopy = new ArrayList<>();
    private final List<Attachment> afterCopy = new ArrayList<>();
    private final List<Attachment> atContract = new ArrayList<>();

    /** {@code doomed} is what the new layout does not keep. {@code links} is the old store's slicing, towards the new one's. */
    SchemaExporter(
            Definitions definitions,
            Mapping old,
            List<String> views,
            List<DropTarget> doomed,
            Slicing links,
            Remarks remarks) {
        this.definitions = definitions;
        old.tables().forEach(table -> moved.put(table.name(), table));
        this.views = views;
        this.doomed = doomed;
        this.target = Objects.requireNonNull(links.target());
        this.splitsShards = links.linksPerShard() > 1;
        this.ofAGroup = old.layout().holdsAGroup();
        this.remarks = remarks;
        this.crossings = new Crossings(remarks);
    }

    /** Takes the attachments of all the moving tables, and what the record and the layout's SQL need. */
    SchemaExport pack(List<Attachment> attachments, List<Definition> alsoNeeded) {
        List<Definition> roots = new ArrayList<>(alsoNeeded);
        List<String> ownerships = new ArrayList<>();
        for (String table : moved.keySet()) {
            if (!keeps(table)) {
                remarks.note("The plan replaces " + table
                        + ", so its constraints, indexes, grants and triggers are not copied.");
                continue;
            }
            for (String relation : definitions.withPartitions(table)) {
                roots.add(definitions.ofTable(relation));
                for (Definitions.OwnedSequence owned : definitions.ownedSequences(relation)) {
                    if (!doomed.contains(new DropTarget(table, owned.column()))) {
                        roots.add(definitions.of(owned.sequence()));
                        ownerships.add(owned.sql());
                    }
                }
            }
        }
        attachments.stream()
                .filter(each -> each.partOf() == null)
                .sorted(Comparator.comparing(Attachment::kind))
                .forEach(this::place);
        attachments.stream().filter(each -> each.partOf() != null).forEach(this::placeBeforeItsWhole);
        views.forEach(view -> beforeCopy.addAll(definitions.attachments(view)));
        refusals.throwIfAny();
        // A foreign key needs only its tables and their keys.
        Stream.of(beforeCopy, afterCopy, atContract)
                .flatMap(List::stream)
                .filter(each -> each.kind() != Attachment.Kind.FOREIGN_KEY)
                .forEach(each -> roots.addAll(definitions.of(each.needs())));
        return new SchemaExport(
                definitions.inCreationOrder(definitions.closure(roots)), ownerships, beforeCopy, afterCopy, atContract);
    }

    private void place(Attachment attachment) {
        if (crosses(attachment) || !keeps(attachment.table()) || losesAColumn(attachment)) {
            return;
        }
        switch (attachment.kind()) {
            case CHECK -> (attachment.valid() ? beforeCopy : atContract).add(attachment);
            case UNIQUE, INDEX -> placeIndex(attachment);
            case FOREIGN_KEY -> placeKey(attachment);
            case TRIGGER -> placeTrigger(attachment);
            case STATISTICS, POLICY -> beforeCopy.add(attachment);
        }
    }

    /** A partition's index must be there before its table's is made, or the server would build one under another name. */
    private void placeBeforeItsWhole(Attachment part) {
        Stream.of(beforeCopy, afterCopy)
                .filter(stage ->
                        stage.stream().anyMatch(each -> each.qualifiedName().equals(part.partOf())))
                .forEach(stage -> stage.addFirst(part));
    }

    private boolean crosses(Attachment attachment) {
        if (attachment.kind() == Attachment.Kind.FOREIGN_KEY && !moved.containsKey(attachment.parent())) {
            crossings.outgoingKey(attachment);
            return true;
        }
        if (attachment.kind() != Attachment.Kind.TRIGGER) {
            return false;
        }
        List<String> reached = definitions.tablesReachedBy(attachment);
        List<String> staying = reached.stream()
                .filter(table -> !moved.containsKey(table) && !views.contains(table))
                .toList();
        if (!staying.isEmpty()) {
            crossings.outgoingTrigger(attachment, staying);
            return true;
        }
        List<String> replaced = reached.stream().filter(table -> !keeps(table)).toList();
        if (keeps(attachment.table()) && !replaced.isEmpty()) {
            leave(attachment, "uses " + String.join(", ", replaced) + ", which the plan replaces");
            return true;
        }
        return false;
    }

    private boolean losesAColumn(Attachment attachment) {
        List<String> lost = Stream.concat(attachment.columns().stream(), fieldsReadBy(attachment))
                .filter(column -> doomed.contains(new DropTarget(attachment.table(), column)))
                .distinct()
                .toList();
        if (lost.isEmpty()) {
            return false;
        }
        boolean onlyAboutThem = attachment.kind() != Attachment.Kind.TRIGGER
                && attachment.kind() != Attachment.Kind.POLICY
                && lost.containsAll(attachment.columns());
        if (onlyAboutThem) {
            remarks.note(
                    "The " + attachment.label() + " goes with " + String.join(", ", lost) + ", and is not copied.");
        } else {
            leave(attachment, "uses " + String.join(", ", lost) + ", which the plan drops");
        }
        return true;
    }

    /** A trigger's function reads the row's columns by name, unseen by the catalog. */
    private Stream<String> fieldsReadBy(Attachment attachment) {
        return attachment.kind() != Attachment.Kind.TRIGGER
                ? Stream.empty()
                : definitions.of(attachment.needs()).stream()
                        .flatMap(used -> Stream.ofNullable(used.body()))
                        .flatMap(body -> SqlText.mentions(body).stream())
                        .filter(mention -> "new".equals(mention.schema()) || "old".equals(mention.schema()))
                        .map(SqlText.Mention::name);
    }

    private void placeTrigger(Attachment trigger) {
        beforeCopy.add(trigger);
        if (ofAGroup) {
            return;
        }
        Map<String, String> placements = moved.keySet().stream()
                .collect(Collectors.toMap(
                        table -> table, table -> recordKey(table).get(target.column())));
        new OwnPlacement(definitions, placements).doubt(trigger, splitsShards).ifPresent(doubt -> {
            if (splitsShards) {
                refusals.add(doubt.code(), doubt.message(), doubt.next());
            } else {
                remarks.warn(doubt.code(), doubt.message(), doubt.next());
            }
        });
    }

    private void placeIndex(Attachment index) {
        List<String> key = recordKey(index.table());
        if (!index.valid()) {
            leave(index, "is invalid, because its build failed or is still running");
        } else if (index.kind() == Attachment.Kind.UNIQUE
                || (ofAGroup
                        && Objects.requireNonNull(moved.get(index.table()))
                                        .table()
                                        .rows()
                                < FEW_ROWS)
                || (!ofAGroup
                        && index.findsRowsBy(key)
                        && beforeCopy.stream()
                                .noneMatch(each ->
                                        List.of(index.table(), index.relation()).contains(each.relation())
                                                && each.findsRowsBy(key)))) {
            beforeCopy.add(index);
        } else {
            afterCopy.add(index);
        }
    }

    private void placeKey(Attachment key) {
        String parent = Objects.requireNonNull(key.parent());
        List<String> own = recordKey(key.table());
        List<String> parents = recordKey(parent);
        boolean keepsToItsPlacement =
                !ofAGroup && key.joins(List.of(own.get(target.column())), List.of(parents.get(target.column())));
        if (!keeps(parent)
                || key.parentKey().stream().anyMatch(column -> doomed.contains(new DropTarget(parent, column)))) {
            leave(key, "points at what the plan replaces in " + parent);
        } else if (!ofAGroup && key.joins(own, parents)) {
            (key.valid() ? beforeCopy : atContract).add(key);
        } else if (target.shards() == 1 || keepsToItsPlacement) {
            if (key.partitioned() && !ofAGroup) {
                throw ProblemException.refused(
                        "unsupported_table",
                        "the " + key.label()
                                + " joins different records, and a partitioned table cannot take it at contract without a scan",
                        "declare it on each partition instead, or drop it for the move");
            }
            atContract.add(key);
            remarks.note(
                    ofAGroup
                            ? KEYS_OF_A_GROUP
                            : "The " + key.label()
                                    + " joins different records, so the new store gets it at cutover, and contract validates it.");
            if (!ofAGroup && key.cascades() && !keepsToItsPlacement) {
                crossings.actionAcrossSlices(key);
            }
        } else {
            crossings.keyAcrossShards(key);
        }
    }

    private void leave(Attachment attachment, String because) {
        remarks.warn(
                LEFT,
                "the " + attachment.label() + " " + because + ", so it is not carried over",
                "write what should take its place in the plan's create");
    }

    private boolean keeps(String table) {
        return !doomed.contains(new DropTarget(table, null));
    }

    private List<String> recordKey(String table) {
        return Objects.requireNonNull(moved.get(table)).key();
    }
}
