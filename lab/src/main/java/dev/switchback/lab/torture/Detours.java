package dev.switchback.lab.torture;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.faults.Fault;
import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What happens to one subject's stores between the steps of its migrations. Each begins and ends at rest. */
final class Detours {
    private static final String PUBLISH =
            "DROP PUBLICATION IF EXISTS changes; CREATE PUBLICATION changes FOR ALL TABLES";

    /** A move that failed to wait would by then have acknowledged writes with one copy. */
    private static final Duration LONG_ENOUGH_TO_SUSPEND = Duration.ofSeconds(4);

    private final TortureSubject subject;
    private final SplittableRandom random;
    private final FleetInfo fleet;
    private final Tour.Setting setting;
    private final Faults faults;

    /** Dealt like cards, so that a run of a few minutes has every kind. */
    private final List<Fault> deck = new ArrayList<>();

    /** The last of each kind that was made in this round's old store. */
    private final Map<TableChange.Kind, TableChange> owed = new EnumMap<>(TableChange.Kind.class);

    private int oldDisks;
    private long addedColumns;
    private long redefinitions;

    Detours(TortureSubject subject, SplittableRandom random, Tour.Setting setting) {
        this.subject = subject;
        this.random = random;
        this.setting = setting;
        fleet = setting.fleet();
        faults = setting.patience().faults();
    }

    void takeNext(Tour tour) {
        if (deck.isEmpty()) {
            subject.detours().stream()
                    .filter(kind -> faults.levers(kind).isPresent())
                    .forEach(deck::add);
            Collections.shuffle(deck, random);
        }
        // While the faults are held off, the card stays in the deck.
        if (!deck.isEmpty() && faults.levers(deck.getLast()).isPresent()) {
            take(deck.removeLast(), tour);
        }
    }

    void loseDisk(Tour tour) {
        Optional<TortureSubject.Loss> loss = subject.lossOfDisk(tour.round, random, random.nextBoolean());
        if (loss.isEmpty() || !suffer(loss.get(), tour, tour::handOverAtRandom)) {
            tour.cutOver();
        }
    }

    void checkAfterContract(Tour tour) {
        DirectShards contracted =
                DirectShards.of(fleet, subject.table(tour.round).newStore());
        for (TableChange change : owed.values()) {
            setting.patience().retry("the definitions of " + tour.name + " can be read", () -> {
                if (!change.isOnAll(contracted)) {
                    setting.patience()
                            .diary()
                            .violated(new Violation(
                                    Violation.Promise.DEFINITIONS,
                                    "the contract of " + tour.name + " has undone " + change.statement()));
                }
            });
        }
        owed.clear();
    }

    private void take(Fault kind, Tour tour) {
        TortureSubject.Table table = subject.table(tour.round);
        String store = random.nextBoolean() ? table.oldStore() : table.newStore();
        faults.levers(kind).ifPresent(levers -> {
            Consumer<String> count = what -> levers.count(kind, what, table.partOf(store));
            switch (kind) {
                case REDEFINE -> redefine(tour, table, store, count);
                case AMEND -> amend(tour, table, store, count);
                case PUBLICATION -> publish(tour, levers.asSuperuser(store), () -> count.accept(store));
                case SWEEP -> sweep(levers, table, store);
                case RECOPY -> recopyAndRestore(tour, levers);
                default -> throw new IllegalArgumentException(kind + " is no detour");
            }
        });
    }

    private void redefine(Tour tour, TortureSubject.Table table, String store, Consumer<String> count) {
        DirectShards shards = DirectShards.of(fleet, store);
        var kinds = List.of(TableChange.Kind.values());
        var kind = kinds.get(random.nextInt(kinds.size()));
        long number = ++redefinitions;
        TableChange change =
                setting.patience().get(store + " answers", () -> TableChange.of(kind, table, shards, number));
        run(shards, change.statement());
        count.accept(store + ": " + change.statement());
        // The new store may yet be emptied, and what only it has goes with it.
        if (store.equals(table.oldStore())) {
            owed.put(kind, change);
        } else {
            owed.remove(kind);
        }
        tour.pilot.carryByHandIfRefused(() -> Stream.of(table.oldStore(), table.newStore())
                .forEach(each -> run(DirectShards.of(fleet, each), change.statement())));
        tour.verify();
        tour.pilot.carryByHandIfRefused(() -> {});
    }

    private void amend(Tour tour, TortureSubject.Table table, String store, Consumer<String> count) {
        List<String> urls = DirectShards.of(fleet, store).urls();
        String column = "added_" + addedColumns++;
        subject.expectAlteration();
        run(
                new DirectShards(List.of(urls.get(random.nextInt(urls.size())))),
                "ALTER TABLE %s ADD IF NOT EXISTS %s integer NOT NULL DEFAULT %s"
                        .formatted(table.name(), column, Content.NUMBERED_DEFAULT));
        count.accept(store + ": " + column);
        tour.verifyBy(new Command.Amend(tour.name, null));
    }

    private void publish(Tour tour, DirectShards servers, Runnable count) {
        run(servers, PUBLISH);
        count.run();
        tour.cutOver();
        tour.rollBack();
        run(servers, "DROP PUBLICATION IF EXISTS changes");
    }

    private void sweep(Faults.Levers levers, TortureSubject.Table table, String store) {
        TombstoneCollections tombstones = new TombstoneCollections(fleet, levers);
        levers.count(Fault.SWEEP, subject.name(), table.partOf(store));
        long collected = subject instanceof TortureSubject.Rebuild
                ? tombstones.collectInIndex()
                : tombstones.collectIn(store, table.dataset());
        setting.tally().collected(subject.name(), collected);
        setting.patience().diary().note(subject.name() + ": " + collected + " tombstones were collected");
    }

    /** The old store's backup is older than the new store's copy, and than the sweeps and amendments around that. */
    private void recopyAndRestore(Tour tour, Faults.Levers levers) {
        suffer(subject.lossOfDisk(tour.round, random, true).orElseThrow(), tour, () -> {
            tour.handOverAtRandom();
            tour.verify();
            take(Fault.SWEEP, tour);
            TortureSubject.Loss ofNewStore =
                    subject.lossOfDisk(tour.round, random, false).orElseThrow();
            if (ofNewStore.kind() != Fault.EMPTY_DISK || !suffer(ofNewStore, tour, () -> {})) {
                tour.startAfresh(random.nextBoolean(), true);
            }
            levers.count(Fault.RECOPY, subject.name(), "before a restore");
            take(random.nextBoolean() ? Fault.AMEND : Fault.SWEEP, tour);
        });
    }

    /** Says whether that kind of fault is dealt. */
    private boolean suffer(TortureSubject.Loss loss, Tour tour, Runnable sinceBackup) {
        Faults.Levers levers = faults.levers(loss.kind()).orElse(null);
        if (levers == null) {
            return false;
        }
        Runnable vouch = () -> {};
        if (loss.kind() == Fault.EMPTY_DISK && subject instanceof TortureSubject.Move move) {
            long trusted = tour.trustedRuns(move);
            vouch = () -> tour.vouchIfAsked(move, trusted);
        }
        loss.around()
                .run(
                        () -> {
                            if (loss.kind() != Fault.EMPTY_DISK) {
                                levers.backUp(loss.server());
                            }
                        },
                        backupSuffices -> {
                            sinceBackup.run();
                            replaceOnceHarmless(loss, tour, levers, backupSuffices);
                        });
        vouch.run();
        tour.verify();
        return true;
    }

    /**
     * While the new store is suspended, the old one has the only copy of some writes. No checker could tell their loss from
     * a real one, so it keeps its disk for that long. It is dead when the question is put, and acknowledges no more.
     */
    private void replaceOnceHarmless(
            TortureSubject.Loss loss, Tour tour, Faults.Levers levers, BooleanSupplier backupSuffices) {
        while (backupSuffices.getAsBoolean()) {
            if (loss.ofOldStore() && setting.plans().waitWhenDown() && oldDisks++ % 2 == 0) {
                replaceWhileNewStoreIsDown(loss, tour, levers);
                return;
            }
            if (replace(loss, tour, levers)) {
                return;
            }
            tour.verify();
        }
    }

    /** A move that waits has no write with one copy, so the new store must give back all that the old disk lacks. */
    private void replaceWhileNewStoreIsDown(TortureSubject.Loss loss, Tour tour, Faults.Levers levers) {
        String store = subject.table(tour.round).newStore();
        List<String> servers = IntStream.range(0, DirectShards.of(fleet, store).count())
                .mapToObj(shard -> store + "-" + shard)
                .toList();
        levers.whileDown(servers, "as the new store, beside an old disk", () -> {
            Waiting.sleep(LONG_ENOUGH_TO_SUSPEND);
            if (!replace(loss, tour, levers)) {
                setting.patience()
                        .diary()
                        .violated(new Violation(Violation.Promise.P1, tour.name + " is to wait, and was suspended"));
            }
            tour.tryToGiveUpNewStore(Set.of(Pilot.RESTARTED));
        });
    }

    private boolean replace(TortureSubject.Loss loss, Tour tour, Faults.Levers levers) {
        return levers.replace(loss.server(), loss.kind(), loss.part(), () -> {
            if (!loss.ofOldStore()) {
                return true;
            }
            tour.pilot.noteOldDisk();
            tour.tryToRemove(Set.of("old_store_unreachable", Pilot.RESTARTED));
            return !tour.pilot.isSuspended();
        });
    }

    private void run(DirectShards shards, String statements) {
        setting.patience()
                .retry(statements + " has run", () -> shards.execute("SET lock_timeout = '2s'; " + statements));
    }
}
