package dev.switchback.stores.opensearch;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import dev.switchback.stores.api.StoreException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;

/** One write of many documents, through an alias. Every document lands, is refused by name, or fails the whole. */
final class Bulk {
    private static final int LONGEST_ID_BYTES = 512;
    // Hosted clusters take requests of 10 MB, and OpenSearch by default 100 MB.
    private static final int REQUEST_BYTES = 4 << 20;
    // Without a time limit, an item for a shard that has no primary would hold up the reply for a minute.
    static final String OPTIONS = "?require_alias=true&pipeline=_none&timeout=1s";

    private final Cluster cluster;
    private final String alias;
    private final List<Document> documents;
    private final Map<Integer, Refusal> refusals = new HashMap<>();
    private final Map<Integer, ErrorReply> deferred = new TreeMap<>();
    private final Map<Integer, String> failedOnce = new HashMap<>();
    private List<Integer> pending = new ArrayList<>();
    private boolean hasMetPassingFault;

    Bulk(Cluster cluster, String alias, List<Document> documents) {
        this.cluster = cluster;
        this.alias = alias;
        this.documents = documents;
    }

    static boolean isUsableId(String id) {
        return !id.isEmpty()
                && (id.length() <= LONGEST_ID_BYTES / 3
                        || id.getBytes(StandardCharsets.UTF_8).length <= LONGEST_ID_BYTES);
    }

    Map<Integer, Refusal> write() {
        for (int position = 0; position < documents.size(); position++) {
            String obstacle = obstacle(documents.get(position));
            if (obstacle == null) {
                pending.add(position);
            } else {
                refusals.put(position, new Refusal.Rejected(obstacle));
            }
        }
        for (int tried = 0; ; tried++) {
            try {
                return cluster.onAny(this::sendPending);
            } catch (StoreException failed) {
                if (!hasMetPassingFault || !Cluster.pauseAfter(tried)) {
                    throw failed;
                }
                hasMetPassingFault = false;
            }
        }
    }

    private Map<Integer, Refusal> sendPending(Node node) {
        deferred.clear();
        send(node, pending);
        if (deferred.isEmpty()) {
            return refusals;
        }
        pending = List.copyOf(deferred.keySet());
        hasMetPassingFault = true;
        throw deferred.values().iterator().next().exception();
    }

    /** OpenSearch would answer most of these by refusing the whole request. */
    private static @Nullable String obstacle(Document document) {
        String source = document.source();
        if (!isUsableId(document.id())) {
            return "a document's id must be 1 to " + LONGEST_ID_BYTES + " bytes long";
        }
        if (source == null) {
            return null;
        }
        if (!source.stripLeading().startsWith("{")) {
            return "the document is not a JSON object";
        }
        if (source.length() > SearchStore.LARGEST_DOCUMENT) {
            return "the document is longer than " + SearchStore.LARGEST_DOCUMENT + " characters";
        }
        return !isTrial(document) && TombstoneDocuments.areImitatedBy(source)
                ? "the field " + TombstoneDocuments.FIELD + " is Switchback's own"
                : null;
    }

    private static boolean isTrial(Document document) {
        return document.id().equals(DiskAgeMarkers.TRIAL);
    }

    private void send(Node node, List<Integer> positions) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream(1 << 10);
        List<Integer> batch = new ArrayList<>();
        for (int position : positions) {
            Document document = documents.get(position);
            String source = Objects.requireNonNullElse(document.source(), TombstoneDocuments.SOURCE);
            if (source.indexOf('\n') >= 0) {
                sendAlone(node, position, source);
                continue;
            }
            byte[] content = source.getBytes(StandardCharsets.UTF_8);
            if (lines.size() + content.length > REQUEST_BYTES) {
                flush(node, batch, lines);
            }
            lines.writeBytes(action(document));
            lines.writeBytes(content);
            lines.write('\n');
            batch.add(position);
        }
        flush(node, batch, lines);
    }

    private static byte[] action(Document document) {
        StringBuilder line = new StringBuilder(128).append("{\"index\":{\"_id\":\"");
        JsonStringEncoder.getInstance().quoteAsString(document.id(), line);
        // A trial has no version, since a conflict would hide its outcome.
        if (!isTrial(document)) {
            line.append("\",\"version\":").append(document.version()).append(",\"version_type\":\"external_gte");
        }
        line.append("\"}}\n");
        return line.toString().getBytes(StandardCharsets.UTF_8);
    }

    private void flush(Node node, List<Integer> batch, ByteArrayOutputStream lines) {
        if (batch.isEmpty()) {
            return;
        }
        String path = Call.path(alias, "/_bulk" + OPTIONS + "&filter_path=items.*.status,items.*.error");
        Reply reply = node.send(Call.lines(path, lines.toByteArray()));
        if (reply.status() != ErrorReply.REQUEST_TOO_LARGE) {
            judge(batch, reply.json().path("items"));
        } else if (batch.size() == 1) {
            failed(batch.getFirst(), reply.fault());
        } else {
            send(node, batch.subList(0, batch.size() / 2));
            send(node, batch.subList(batch.size() / 2, batch.size()));
        }
        batch.clear();
        lines.reset();
    }

    private void judge(List<Integer> batch, JsonNode items) {
        if (items.size() != batch.size()) {
            throw Reply.unreadable();
        }
        for (int i = 0; i < batch.size(); i++) {
            JsonNode item = items.path(i).path("index");
            int status = item.path("status").asInt(0);
            if (status / 100 != 2) {
                failed(batch.get(i), new ErrorReply(status, item.path("error")));
            }
        }
    }

    /** A line of a bulk cannot hold a line break. */
    private void sendAlone(Node node, int position, String source) {
        Document document = documents.get(position);
        String rest = "/_doc/" + Call.text(document.id()) + OPTIONS + "&version_type=external_gte&version="
                + document.version();
        Reply reply = node.send(Call.of("PUT", Call.path(alias, rest), source));
        if (!reply.isOk()) {
            failed(position, reply.fault());
        }
    }

    private void failed(int position, ErrorReply fault) {
        if (fault.isPassing()) {
            deferred.put(position, fault);
            return;
        }
        if (fault.mayBeTheDocuments() && documents.get(position).source() != null) {
            if (fault.type().equals(failedOnce.put(position, fault.type()))) {
                refusals.put(position, new Refusal.Rejected("the index fails on it with " + fault.type()));
            } else {
                deferred.put(position, fault);
            }
            return;
        }
        Refusal refusal = fault.refusal().orElseThrow(fault::exception);
        // A tombstone fits every sound layout, so then it is the index that is at fault.
        if (refusal instanceof Refusal.Rejected && documents.get(position).source() == null) {
            throw fault.exception();
        }
        refusals.put(position, refusal);
    }
}
