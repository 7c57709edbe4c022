package dev.switchback.stores.opensearch;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.StoreException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Makes a layout's index in two steps, because no fence can stop a late call that makes one. It comes with a random
 * alias, through which nothing is written. That is exchanged for our own if no shard has fed the layout, and the
 * exchange fails on any other index of that name.
 */
record Creation(Cluster cluster, IndexAdmin indexes) {
    private static final String UNFINISHED = ".new.";

    /** Each shard's agent calls it, so another may be ahead at any point. */
    void create(IndexLayout layout, BooleanSupplier unfed) {
        JsonNode found = describe(layout);
        if (IndexAdmin.isOurs(layout, found)) {
            return;
        }
        boolean adopted = layout.design().adopted() != null;
        if (!adopted && found.isMissingNode() && unfed.getAsBoolean()) {
            make(layout);
            found = describe(layout);
        }
        boolean allowed = unfed.getAsBoolean();
        if (allowed && adopted) {
            indexes.adopt(layout, found);
        } else if (allowed) {
            unfinishedAlias(layout, found).ifPresent(alias -> indexes.claim(layout, alias));
        }
        found = describe(layout);
        if (IndexAdmin.isOurs(layout, found)) {
            return;
        }
        boolean unfinished = unfinishedAlias(layout, found).isPresent();
        if (unfinished && !allowed) {
            indexes.remove(layout.concreteIndex());
        }
        throw unfinished || found.isMissingNode()
                ? failure(
                        "index_missing",
                        "the index " + layout.concreteIndex() + " was deleted while it was being attached")
                : failure(
                        "index_name_taken",
                        "the search cluster has an index " + layout.concreteIndex() + " that lacks our alias "
                                + IndexAdmin.ownAlias(layout) + "; remove it, or roll back and start again");
    }

    /** The cluster keeps a list of the indexes that were deleted, and one that went with a disk is not on it. */
    boolean isLost(IndexLayout layout) {
        if (layout.design().adopted() != null) {
            return false;
        }
        JsonNode found = describe(layout);
        if (!found.isMissingNode() && unfinishedAlias(layout, found).isEmpty()) {
            return false;
        }
        Reply deleted = cluster.send(Call.get("/_cluster/state/metadata?filter_path=metadata.index-graveyard"));
        return deleted.status() != 403
                && !deleted.json().findValuesAsString("index_name").contains(layout.concreteIndex());
    }

    void dropUnfinished(String index, Predicate<LayoutId> gone) {
        Pattern layoutName = Pattern.compile(Pattern.quote(index) + "-(\\d{1,18})");
        String aliases = Call.text(IndexAdmin.ownAlias(index) + "-*" + UNFINISHED + "*");
        for (String name : cluster.send(Call.get("/_alias/" + aliases)).json().propertyNames()) {
            Matcher layout = layoutName.matcher(name);
            if (layout.matches() && gone.test(new LayoutId(Long.parseLong(layout.group(1))))) {
                indexes.remove(name);
            }
        }
    }

    private void make(IndexLayout layout) {
        Reply made = indexes.make(
                layout.concreteIndex(),
                ServingDefinition.settingsOf(layout.plan(), layout.design()),
                IndexAdmin.object(layout.plan().mappings()),
                IndexAdmin.ownAlias(layout)
                        + UNFINISHED
                        + UUID.randomUUID().toString().replace("-", ""));
        if (made.status() != 400) {
            made.requireAcknowledged();
        } else if (!made.fault().type().equals("resource_already_exists_exception")) {
            throw failure(
                    "search_failed",
                    "cannot make " + layout.concreteIndex() + ": "
                            + made.fault().reason());
        }
    }

    private JsonNode describe(IndexLayout layout) {
        return indexes.describe(layout.concreteIndex()).path(layout.concreteIndex());
    }

    private static Optional<String> unfinishedAlias(IndexLayout layout, JsonNode index) {
        return index.path("aliases").propertyNames().stream()
                .filter(alias -> alias.startsWith(IndexAdmin.ownAlias(layout) + UNFINISHED))
                .findFirst();
    }

    private static StoreException failure(String code, String message) {
        return new StoreException(StoreException.Kind.FAILED, code, message, null);
    }
}
