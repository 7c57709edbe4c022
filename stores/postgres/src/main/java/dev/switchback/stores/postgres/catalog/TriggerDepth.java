package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Until a move's contract a trigger of ours runs a late foreign key's action, and so the AFTER triggers of the rows that it writes
 * fire one level deeper.
 *
 * @param attachments those that the new store has before contract
 */
public record TriggerDepth(Definitions definitions, List<Attachment> attachments) {
    public static final String FUNCTION = "pg_trigger_depth";
    private static final Pattern AFTER = Pattern.compile(" AFTER (.*?) ON ");

    private record Change(String table, String event) {}

    /** Names each trigger that could tell. */
    public List<Blocker> underKey(String label, String table, String sql) {
        Set<Change> changes = new HashSet<>();
        Stream.of("DELETE", "UPDATE").forEach(event -> follow(table, sql, event, changes));
        return attachments.stream()
                .filter(each -> each.kind() == Attachment.Kind.TRIGGER && firesAfter(each, changes) && readsDepth(each))
                .map(trigger -> Blocker.of(
                        "unsupported_table",
                        "the " + trigger.label() + " reads " + FUNCTION
                                + "(), which from cutover until contract is higher for the rows that the " + label
                                + " changes",
                        "guard it by a setting or by its row's values instead, or drop that key's action for the move"))
                .toList();
    }

    private static boolean firesAfter(Attachment trigger, Set<Change> changes) {
        Matcher events = AFTER.matcher(SqlText.keywordsOnly(trigger.sql()));
        return events.find()
                && changes.stream()
                        .anyMatch(change -> change.table().equals(trigger.table())
                                && events.group(1).contains(change.event()));
    }

    private boolean readsDepth(Attachment trigger) {
        return definitions.closure(definitions.of(trigger.needs())).stream()
                .filter(each -> !Objects.toString(each.schema()).startsWith("switchback"))
                .flatMap(each -> Stream.ofNullable(each.body()))
                .flatMap(body -> SqlText.mentions(body).stream())
                .anyMatch(mention -> mention.name().equals(FUNCTION));
    }

    /** Adds what the key's action does upon that event in its parent, and what follows from it within records. */
    private void follow(String table, String key, String event, Set<Change> changes) {
        String words = SqlText.keywordsOnly(key);
        boolean cascades = words.contains(" ON " + event + " CASCADE");
        Change change = new Change(table, cascades ? event : "UPDATE");
        if ((cascades || words.contains(" ON " + event + " SET ")) && changes.add(change)) {
            attachments.stream()
                    .filter(each -> table.equals(each.parent()))
                    .forEach(each -> follow(each.table(), each.sql(), change.event(), changes));
        }
    }
}
