package dev.switchback.simulator.stores;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.MaterializedViews;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Tombstones;
import dev.switchback.stores.api.Versions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Follows {@code MoveInstaller} and {@code MoveLooker}. */
record MemorySide(MemoryServer server, int shardIndex, int number, boolean isOld, LayoutId layout, Committer committer)
        implements Side {
    /** This end of another link of the same server. */
    MemorySide ofLink(int link) {
        return new MemorySide(server, shardIndex, link, isOld, layout, committer);
    }

    @Override
    public Shard shard() {
        return new MemoryShard(server, shardIndex, committer);
    }

    @Override
    public Optional<Epoch> epochSinceTheEnd() {
        Disk disk = disk();
        return disk.installed && disk.move == null && disk.split == null && disk.layout == layout.value()
                ? disk.fences.stream().map(Route::epoch).reduce(Epoch::max)
                : Optional.empty();
    }

    @Override
    public Fences fences() {
        return new MemoryFences(this);
    }

    @Override
    public Outbox outbox() {
        return new MemoryOutbox(this);
    }

    @Override
    public Copies copies() {
        return new MemoryCopies(this);
    }

    @Override
    public Contents contents() {
        return new MemoryContents(this);
    }

    @Override
    public Versions versions() {
        return new MemoryVersions(this);
    }

    @Override
    public Ranges ranges() {
        return new MemoryRanges(this);
    }

    @Override
    public Tombstones tombstones() {
        return new MemoryTombstones(this);
    }

    @Override
    public Journal journal() {
        return new MemoryJournal(this);
    }

    @Override
    public Decisions decisions() {
        return new MemoryDecisions(this);
    }

    @Override
    public Seals seals() {
        return new MemorySeals(this);
    }

    @Override
    public Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        Disk disk = disk();
        if (!disk.installed) {
            return Optional.empty();
        }
        long look = server.beginLook();
        if (!isOld && !isThisMove()) {
            return Optional.empty();
        }
        Progress progress = disk.move == null ? new Progress() : link().progress;
        MirrorFacts facts = new MirrorFacts(
                layout,
                progress.isDone(Ranges.Pass.COPY),
                disk.move != null && disk.move.built,
                false,
                progress.verifiedRound,
                Disk.faults(
                        disk.move == null ? List.of() : misfits(),
                        progress.differences.keySet(),
                        progress.verdictVoid
                                || (progress.verifiedRound > 0 && !oldFingerprint.equals(progress.verdictFingerprint))),
                List.of());
        long copied = progress.records(Ranges.Pass.COPY);
        return Optional.of(new SideLook(
                look,
                disk.boot,
                fences().read().orElse(null),
                fingerprint(),
                facts,
                List.of(),
                copied,
                copied,
                0,
                Duration.ZERO,
                disk.move != null && disk.move.amendment < amendmentOf(orders)));
    }

    @Override
    public List<Blocker> obstaclesToCutover() {
        if (!disk().installed) {
            throw ProblemException.refused("not_adopted", "it does not hold the dataset", "adopt it again");
        }
        return List.of();
    }

    @Override
    public void install(DatasetOrders orders, LockAttempt attempt) {
        if (!isOld) {
            if (disk().move != null && disk().move.layout < layout.value()) {
                server.empty();
            }
            if (!disk().installed) {
                disk().table = Items.NEW;
                server.install(layout.value(), orders.slicing().target());
                createState(orders.slicing());
                move().amendment = amendmentOf(orders);
            }
        } else if (disk().installed && disk().move == null && disk().epoch.value() < layout.value()) {
            createState(orders.slicing());
            for (Disk.Link link : disk().move.links.values()) {
                for (int bucket = 0; bucket < Slicing.BUCKETS; bucket++) {
                    link.fences.get(bucket).set(disk().fences.get(bucket).epoch(), true, true);
                }
                link.boot = disk().admitted ? disk().boot : "";
                link.doubt = !disk().admitted;
            }
        }
    }

    @Override
    public void warmCourier() {}

    @Override
    public void warmTraffic(int sessions) {}

    @Override
    public void takeTypeNumbers(Fences.Occasion occasion) {}

    @Override
    public void keepLocks(Epoch epoch) {}

    @Override
    public String armTriggers(DatasetOrders orders, LockAttempt attempt) {
        if (!disk().installed) {
            throw MemoryServer.failed("the dataset is not here");
        }
        return fingerprint();
    }

    @Override
    public void shutOutIndexes() {}

    @Override
    public void outlastReaders(LockAttempt attempt) {}

    @Override
    public void withdrawTables(LockAttempt attempt) {}

    @Override
    public Basis basis() {
        disk();
        return new Basis(fingerprint());
    }

    @Override
    public Optional<MaterializedViews> materializedViews() {
        return Optional.empty();
    }

    @Override
    public void requireBasis(Basis ofOld) {
        // No run changes a definition, so there is only the call to fail.
        move();
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        server.transactions.lockFences();
        if (isThisMove()) {
            move().amendment = Math.max(move().amendment, amendmentOf(orders));
        }
    }

    @Override
    public void prepareRefit(DatasetOrders orders, LockAttempt attempt) {}

    /** The added columns hold no values, and come with no rules. */
    @Override
    public boolean carryValues(DatasetOrders orders) {
        return false;
    }

    @Override
    public void addRules(DatasetOrders orders, LockAttempt attempt) {}

    @Override
    public boolean build() {
        boolean copied = move().links.values().stream().allMatch(link -> link.progress.isDone(Ranges.Pass.COPY));
        move().built |= copied && isThisMove();
        return copied;
    }

    Disk disk() {
        return server.disk;
    }

    Disk.Move move() {
        if (disk().move == null) {
            throw MemoryServer.failed("the function went with the move");
        }
        return disk().move;
    }

    Disk.Link link() {
        return move().links.get(number);
    }

    Disk.Link validLink() {
        if (!disk().isValid(link())) {
            throw MemoryServer.notReady("the server has restarted");
        }
        return link();
    }

    void requireReconciling(Epoch readmit) {
        if (!validLink().reconciling || !link().readmit.equals(readmit)) {
            throw MemoryServer.notReady("the readmit has ended, or a later one has begun");
        }
    }

    /** The old store keeps its structures through a detach, so only the new one's must be this very layout's. */
    boolean isThisMove() {
        return disk().move != null && (disk().move.isOld || disk().move.layout == layout.value());
    }

    boolean holds(int key) {
        return move().linkOf(key) == number;
    }

    List<Integer> misfits() {
        return disk().misfits.keySet().stream().filter(this::holds).toList();
    }

    private static int amendmentOf(DatasetOrders orders) {
        return orders.migration().amendment() == null
                ? 0
                : orders.migration().amendment().number();
    }

    private String fingerprint() {
        return disk().move == null ? "" : server.url() + disk().move.installation;
    }

    private void createState(Slicing slicing) {
        Disk.Move move = new Disk.Move();
        move.installation = server.nextTransaction();
        move.isOld = isOld;
        move.layout = layout.value();
        move.slicing = slicing;
        for (int link = 0; link < slicing.routedShards(); link++) {
            Link ends = slicing.link(link);
            if ((isOld ? ends.from() : ends.to()) == shardIndex) {
                move.links.put(link, new Disk.Link());
            }
        }
        disk().move = move;
    }
}
