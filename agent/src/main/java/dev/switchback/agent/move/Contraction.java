package dev.switchback.agent.move;

import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Siblings;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Lets a link's new store go on alone. Before any link of an old shard does, that shard's tables lose their names, so that nobody can
 * dump stale rows. No record can land there afterwards, so one link takes the step for all of the shard's links that are being served.
 */
record Contraction(StorePair own, DatasetOrders dataset, LockAttempt attempt) {
    private static final int LOOKS_AT_OTHERS = 20;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

    /** An old shard that takes longer to answer is taken for down. */
    private static final Duration SILENCE = Duration.ofSeconds(5);

    /** @param served false after a readmit, and where an agent has stopped half way */
    void run(boolean served) throws InterruptedException {
        if (withdrawTables(served)) {
            return;
        }
        LockAttempt locks = served ? attempt : attempt.insisting();
        if (served) {
            own.drain(own.next());
        }
        try (Fences.Hold held = own.next().fences().holdForContract(locks)) {
            if (served) {
                own.drain(own.next());
            }
            held.fences().takeOverRules(locks);
            goOnAlone(own, held);
        }
    }

    /** Does nothing once the names are gone. Says whether this link has gone on alone with that. */
    boolean withdrawTables(boolean served) throws InterruptedException {
        if (!own.old().side().siblings().filter(Siblings::tablesHaveTheirNames).isPresent()) {
            return false;
        }
        List<StorePair> links = new ArrayList<>();
        List<Fences.Notice> notices = new ArrayList<>();
        try {
            for (int link : dataset.slicing().linksOfSameOldShard(own.link())) {
                links.add(link == own.link() ? own : own.ofLink().apply(link));
                if (served && link < own.link() && !isAlone(links.getLast())) {
                    throw goesWith("the link to " + links.getLast().next().name());
                }
            }
            links.forEach(link -> notices.add(link.next().fences().announce()));
            // While both stores are still written.
            own.old().side().outlastReaders(attempt);
            List<StorePair> beingServed =
                    links.stream().filter(link -> isServed(link, served)).toList();
            if (served) {
                awaitOtherOldShards(beingServed);
            }
            withdrawUnderHolds(beingServed);
            return beingServed.contains(own) && !ordersOf(own).readmit();
        } finally {
            notices.forEach(Fences.Notice::close);
            links.stream().filter(link -> link.link() != own.link()).forEach(StorePair::retire);
        }
    }

    /**
     * A write that lands in another old shard may rest on one of a link that is alone, which no restore could give back. So none goes
     * ahead of a link that is still being written. One whose old shard is down takes no writes, and may never come.
     */
    private void awaitOtherOldShards(List<StorePair> links) throws InterruptedException {
        List<Integer> unready = noteReady(links);
        for (int look = 0; look < LOOKS_AT_OTHERS && !unready.isEmpty(); look++) {
            Thread.sleep(BETWEEN_LOOKS);
            unready = noteReady(links);
        }
        for (int number : unready) {
            StorePair other = own.ofLink().apply(number);
            try {
                if (CompletableFuture.supplyAsync(() -> isServed(other, false), Thread::startVirtualThread)
                        .orTimeout(SILENCE.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> false)
                        .join()) {
                    throw goesWith("the link from " + other.old().name());
                }
            } finally {
                other.retire();
            }
        }
    }

    private static List<Integer> noteReady(List<StorePair> links) {
        return links.stream()
                .flatMap(link -> link.next().side().siblings().stream())
                .flatMap(siblings -> siblings.noteReadyToContract().stream())
                .toList();
    }

    private static StoreException goesWith(String link) {
        return new StoreException(
                StoreException.Kind.NOT_READY,
                StoreException.OTHER_LINKS,
                "it goes on alone together with " + link,
                null);
    }

    private void withdrawUnderHolds(List<StorePair> links) throws InterruptedException {
        for (StorePair link : links) {
            link.drain(link.next());
        }
        Map<StorePair, Fences.Hold> holds = new LinkedHashMap<>();
        try {
            for (StorePair link : links) {
                holds.put(link, link.next().fences().holdForContract(attempt));
            }
            for (Map.Entry<StorePair, Fences.Hold> held : holds.entrySet()) {
                // A lost commit gets the old store's word, and every later write meets its rules in the new store.
                held.getKey().drain(held.getKey().next());
                held.getValue().fences().takeOverRules(attempt);
            }
            own.old().side().withdrawTables(attempt);
            holds.forEach((link, held) -> {
                if (!ordersOf(link).readmit()) {
                    goOnAlone(link, held);
                }
            });
        } finally {
            holds.values().forEach(Fences.Hold::close);
        }
    }

    private void goOnAlone(StorePair link, Fences.Hold held) {
        ShardOrders orders = ordersOf(link);
        List<Epoch> everySlice = Collections.nCopies(orders.routes().size(), orders.epoch());
        // Once the old store has passed the epoch, it vouches for no read and serves no list.
        LinkSteps.requireAt(link.old().fences().close(everySlice, attempt), everySlice);
        link.old().side().shutOutIndexes();
        held.fences().contract(orders.epoch(), attempt);
    }

    /** A link that is closed must not stay so for another's new store, whose writes then fail until it is back. */
    private boolean isServed(StorePair link, boolean mayWait) {
        Optional<Standing> ofNew;
        try {
            ofNew = link.next().fences().read();
        } catch (StoreException e) {
            if (mayWait || e.kind() != StoreException.Kind.UNREACHABLE) {
                throw e;
            }
            return false;
        }
        Epoch epoch = ordersOf(link).epoch();
        return ofNew.filter(next -> next.valid() && !next.alone())
                        .filter(next -> next.fences().stream().allMatch(Standing.Fence::authority))
                        .isPresent()
                && link.old()
                        .fences()
                        .read()
                        .filter(old -> old.valid() && epoch.isAfter(old.highestEpoch()))
                        .isPresent();
    }

    private static boolean isAlone(StorePair link) {
        return link.next().fences().read().filter(Standing::alone).isPresent();
    }

    private ShardOrders ordersOf(StorePair link) {
        return dataset.shards().get(link.link());
    }
}
