package dev.switchback.simulator.stores;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Ranges.Pass;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Follows backfill.sql, verify.sql and shadow_read.sql. A chunk is one transaction, so it always copies what the record is now. */
record MemoryMirror(MemoryServer server) implements Mirror {
    @Override
    public void divide() {
        split().progress.divide(server.lastKey());
    }

    @Override
    public int copy(int size) {
        Progress.Range range = firstUnfinished(Pass.COPY);
        if (range == null) {
            return NOTHING_FREE;
        }
        List<Integer> keys = keys(range, Pass.COPY, size);
        keys.forEach(key -> server.storeOrKeepAsMisfit(split().rows, key, server.disk.rows.get(key)));
        advance(range, Pass.COPY, keys, size);
        return keys.size();
    }

    @Override
    public void attach(DatasetOrders orders, LockAttempt attempt) {
        if (isFor(orders)) {
            split().attached = true;
        }
    }

    @Override
    public void build() {
        if (server.disk.split != null && split().attached) {
            split().built = true;
        }
    }

    @Override
    public void beginRound(DatasetOrders orders, LockAttempt attempt) {
        if (isFor(orders)) {
            split().progress.beginRound(orders.migration().verifyRound(), server.lastKey());
        }
    }

    @Override
    public int verify(int usual) {
        Progress.Range range = firstUnfinished(Pass.VERIFY);
        if (range == null) {
            return NOTHING_FREE;
        }
        int size = usual + (range.upto == null ? (int) range.verify.records / 2 : 0);
        List<Integer> keys = keys(range, Pass.VERIFY, size);
        for (int key : keys) {
            String mirrored = server.disk.misfits.getOrDefault(key, split().rows.get(key));
            Disk.put(
                    split().progress.differences,
                    key,
                    Objects.equals(mirrored, server.disk.rows.get(key)) ? null : "differs");
        }
        advance(range, Pass.VERIFY, keys, size);
        return keys.size();
    }

    @Override
    public void finishRound() {
        split().progress.finishRound();
    }

    @Override
    public Optional<ShadowRead> shadowRead(List<String> key) {
        Map<Integer, String> mirrored = split().rows;
        int id = Integer.parseInt(key.getFirst());
        if (server.disk.misfits.containsKey(id)) {
            return Optional.empty();
        }
        boolean differs = !Objects.equals(mirrored.get(id), server.disk.rows.get(id));
        split().progress.verdictVoid |= differs;
        return Optional.of(new ShadowRead(differs, Duration.ZERO, Duration.ZERO));
    }

    private static void advance(Progress.Range range, Pass pass, List<Integer> keys, int size) {
        Integer ends = keys.size() == size ? keys.getLast() : range.upto;
        range.cursor(pass).advance(ends, Objects.equals(ends, range.upto), keys.size());
    }

    private Progress.Range firstUnfinished(Pass pass) {
        return split().progress.ranges.stream()
                .filter(range -> range.awaits(pass))
                .findFirst()
                .orElse(null);
    }

    private List<Integer> keys(Progress.Range range, Pass pass, int size) {
        return Disk.between(server.disk.rows, range.from(pass), range.upto).keySet().stream()
                .limit(size)
                .toList();
    }

    private boolean isFor(DatasetOrders orders) {
        return server.disk.split != null
                && split().layout == orders.migration().layout().id().value();
    }

    private Disk.Split split() {
        if (server.disk.split == null) {
            throw MemoryServer.failed("the function went with the mirror");
        }
        return server.disk.split;
    }
}
