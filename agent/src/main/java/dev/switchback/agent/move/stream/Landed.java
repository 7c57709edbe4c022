package dev.switchback.agent.move.stream;

import dev.switchback.protocol.Version;
import dev.switchback.stores.api.OwnParcel;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The versions that the mirror has, and whose entries are still in the outbox. To forget one only has it sent again. */
final class Landed {
    private static final int MOST = 500;

    private Map<List<String>, Version> versions = new LinkedHashMap<>();

    synchronized void add(List<OwnParcel> parcels) {
        parcels.forEach(own -> versions.put(own.key(), own.version()));
    }

    synchronized boolean has(List<String> key, Version version) {
        return version.equals(versions.get(key));
    }

    synchronized boolean isFull() {
        return versions.size() >= MOST;
    }

    synchronized Map<List<String>, Version> removeAll() {
        Map<List<String>, Version> all = versions;
        versions = new LinkedHashMap<>();
        return all;
    }
}
