package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What one old shard would hand to the new store.
 *
 * @param objects in an order in which they can be created
 * @param ownerships the statements that tie sequences to their columns
 * @param beforeCopy attachments that are made with the tables
 * @param afterCopy secondary indexes
 * @param atContract constraints that records could break while they arrive one at a time
 */
public record SchemaExport(
        List<Definition> objects,
        List<String> ownerships,
        List<Attachment> beforeCopy,
        List<Attachment> afterCopy,
        List<Attachment> atContract) {

    Stream<Attachment> attachments() {
        return Stream.of(beforeCopy, afterCopy, atContract).flatMap(List::stream);
    }

    /** That object, with nothing attached. */
    public SchemaExport only(String identity) {
        List<Definition> one = objects.stream()
                .filter(each -> each.identity().equals(identity))
                .toList();
        return new SchemaExport(one, List.of(), List.of(), List.of(), List.of());
    }

    public SchemaExport rewritten(UnaryOperator<String> rewrite) {
        UnaryOperator<List<Attachment>> stage =
                all -> all.stream().map(each -> each.rewritten(rewrite)).toList();
        return new SchemaExport(
                objects.stream().map(each -> each.rewritten(rewrite)).toList(),
                ownerships,
                stage.apply(beforeCopy),
                stage.apply(afterCopy),
                stage.apply(atContract));
    }

    /** What must be equal on every shard, by the name of each object. */
    public Map<String, String> fingerprints() {
        Map<String, String> all = new TreeMap<>();
        objects.forEach(object -> all.put(object.label(), object.fingerprint()));
        attachments().forEach(each -> all.put(each.label(), each.sql()));
        return all;
    }
}
