package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Held;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Follows move_seal.sql, and what PostgreSQL does with a transaction that stays open. One runs from its beginning to its seal in a
 * single step, so it can miss no roll forward.
 */
final class MemoryTransactions {
    /** For a store that was not opened as a move's new one. */
    static final Committer NOBODY = _ -> {
        throw MemoryServer.notReady("it was not opened for writing");
    };

    private final MemoryServer server;
    private final List<Disk.SealedWrite> held = new ArrayList<>();
    private final List<Disk.SealedWrite> lost = new ArrayList<>();
    private final Set<Long> inHand = new HashSet<>();
    private int restarts;

    /** The writes of the transaction that is running, if that is to be sealed. */
    private List<MemoryExport.Item> steps;

    MemoryTransactions(MemoryServer server) {
        this.server = server;
    }

    /** An agent's, which begins with a function that goes with the move. */
    <T> T runForAgent(Committer committer, Supplier<T> work) {
        if (server.disk.move == null && !committer.equals(NOBODY)) {
            throw MemoryServer.notReady("the function went with the move");
        }
        return run(committer, false, work);
    }

    /** Runs it as one transaction. What it writes of a new store's mirrored records is seen only once the committer has committed. */
    <T> T run(Committer committer, boolean prepares, Supplier<T> work) {
        Disk disk = server.disk;
        if (disk.move == null || disk.move.isOld) {
            return work.get();
        }
        var rows = new TreeMap<>(disk.rows);
        var versions = new TreeMap<>(disk.versions);
        List<MemoryExport.Item> written = new ArrayList<>();
        steps = written;
        T result;
        MemorySide side;
        MemoryExport cargo;
        try {
            result = work.get();
            if (written.isEmpty()) {
                return result;
            }
            side = new MemorySide(server, 0, disk.move.linkOf(written.getFirst().key()), false, null, null);
            cargo = MemoryExport.pack(
                    side,
                    written.stream()
                            .map(MemoryExport.Item::key)
                            .distinct()
                            .sorted()
                            .toList());
            cargo.steps().addAll(written);
        } finally {
            steps = null;
            if (!written.isEmpty()) {
                disk.rows = rows;
                disk.versions = versions;
            }
        }
        Session session = seal(side, cargo, prepares);
        try {
            committer.commit(session);
        } finally {
            endSession(session.write.id());
        }
        return result;
    }

    void noteWritten(MemoryExport.Item item) {
        steps.add(item);
        requireUnlocked(item.key());
    }

    void requireUnlocked(int key) {
        if (open().anyMatch(write -> write.items().stream().anyMatch(item -> item.key() == key))) {
            throw contended("the record is locked");
        }
    }

    /** For a transaction that has written no record, and so belongs to no link. */
    void requireNoneLost() {
        Disk disk = server.disk;
        if (disk.move != null
                && lost.stream()
                        .map(write -> disk.move.links.get(write.link()))
                        .anyMatch(link -> disk.isValid(link) && !link.alone())) {
            throw contended("an earlier commit is in doubt");
        }
    }

    /** Before an agent's call that answers a client. */
    void requireNoOrphan(int number) {
        Disk disk = server.disk;
        Disk.Link link = disk.move == null ? null : disk.move.links.get(number);
        if (link != null
                && disk.isValid(link)
                && !link.alone()
                && link.fences.stream().anyMatch(fence -> fence.authority)
                && (!lost(number).isEmpty()
                        || link.prepared.stream().anyMatch(write -> !inHand.contains(write.id())))) {
            throw contended("an earlier commit is in doubt");
        }
    }

    /** As a step does that changes a fence. */
    void lockFences() {
        if (holdFences()) {
            throw contended("a transaction holds the fence");
        }
    }

    boolean holdFences() {
        return open().findAny().isPresent();
    }

    void endSession(long id) {
        inHand.remove(id);
        take(held, id).ifPresent(lost::add);
    }

    void restart() {
        restarts++;
        held.clear();
        lost.clear();
    }

    String run() {
        return Integer.toString(restarts);
    }

    List<Disk.SealedWrite> held(int link) {
        return held.stream().filter(write -> write.link() == link).toList();
    }

    List<Disk.SealedWrite> lost(int link) {
        return lost.stream().filter(write -> write.link() == link).toList();
    }

    void emptySlot(long id) {
        take(lost, id);
    }

    void emptySlots(int link) {
        lost.removeAll(lost(link));
    }

    /** False if it is no longer there. */
    boolean finishPrepared(Disk.Link link, long id, boolean commits) {
        return finish(link.prepared, id, commits);
    }

    private Session seal(MemorySide side, MemoryExport cargo, boolean prepares) {
        Disk.Link link = side.link();
        if (!lost(side.number()).isEmpty()) {
            throw contended("an earlier commit is in doubt");
        }
        long place = side.move().drawPlace(cargo.keys());
        Disk.SealedWrite write =
                new Disk.SealedWrite(side.number(), link.admittedAt, server.nextTransaction(), cargo.items(), place);
        List<Disk.SealedWrite> among = prepares ? link.prepared : held;
        among.add(write);
        inHand.add(write.id());
        return new Session(write, cargo, among);
    }

    private boolean finish(List<Disk.SealedWrite> among, long id, boolean commits) {
        Optional<Disk.SealedWrite> found = take(among, id);
        found.filter(_ -> commits).ifPresent(write -> {
            Disk disk = server.disk;
            for (MemoryExport.Item item : write.items()) {
                Disk.put(disk.rows, item.key(), item.value());
                disk.versions.put(item.key(), item.version());
            }
            disk.move
                    .links
                    .get(write.link())
                    .journal
                    .put(
                            write.place(),
                            write.items().stream().map(MemoryExport.Item::key).toList());
        });
        return found.isPresent();
    }

    private Stream<Disk.SealedWrite> open() {
        Map<Integer, Disk.Link> links = server.disk.move == null ? Map.of() : server.disk.move.links;
        return Stream.concat(held.stream(), links.values().stream().flatMap(link -> link.prepared.stream()));
    }

    private static Optional<Disk.SealedWrite> take(List<Disk.SealedWrite> among, long id) {
        Optional<Disk.SealedWrite> found =
                among.stream().filter(write -> write.id() == id).findAny();
        found.ifPresent(among::remove);
        return found;
    }

    private static StoreException contended(String why) {
        return new StoreException(StoreException.Kind.CONTENDED, "contended", why, null);
    }

    private final class Session implements Held {
        private final int openedInRun = restarts;
        private final Disk.SealedWrite write;
        private final MemoryExport cargo;
        private final List<Disk.SealedWrite> among;

        Session(Disk.SealedWrite write, MemoryExport cargo, List<Disk.SealedWrite> among) {
            this.write = write;
            this.cargo = cargo;
            this.among = among;
        }

        @Override
        public Sealed sealed() {
            List<Epoch> stamps = IntStream.range(0, Slicing.BUCKETS)
                    .mapToObj(bucket -> cargo.stamps().getOrDefault(bucket, Epoch.NONE))
                    .toList();
            return new Sealed(
                    new Seal(write.run(), write.id(), stamps), cargo.parcel().parts());
        }

        @Override
        public void commit() {
            end(true);
        }

        @Override
        public void rollBack() {
            end(false);
        }

        private void end(boolean commits) {
            if (openedInRun != restarts || !finish(among, write.id(), commits)) {
                throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", "the transaction is gone", null);
            }
        }
    }
}
