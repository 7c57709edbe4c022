package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.worker.ShardOrLink.Sighting;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Recovered controllers may order a move that has been contracted and has ended. Only its new store can still say so. */
public record EndedLink(End next, ShardOrders orders) {
    /** Recovered controllers wait for looks that differ. These stay below any number that the store gives. */
    private static final AtomicLong LOOKS = new AtomicLong(Integer.MIN_VALUE);

    public Sighting unlessSeenBy(Supplier<Sighting> usual) {
        Sighting seen;
        try {
            seen = usual.get();
        } catch (StoreException oldServerGone) {
            return look().orElseThrow(() -> oldServerGone);
        }
        return seen.look().isPresent() || seen.oldEpoch() != null ? seen : look().orElse(seen);
    }

    /** Its facts have the new layout as the store's own, which those of no running link have. */
    private Optional<Sighting> look() {
        try {
            return next.side()
                    .epochSinceTheEnd()
                    .filter(epoch -> epoch.isAfter(orders.epoch()))
                    .map(this::at);
        } catch (StoreException _) {
            return Optional.empty();
        }
    }

    private Sighting at(Epoch epoch) {
        List<Route> routes = Collections.nCopies(orders.routes().size(), new Route(epoch, next.layout()));
        ShardFacts facts = new ShardFacts(
                ShardFacts.bootOfLink("", ""),
                false,
                epoch,
                routes,
                next.layout(),
                null,
                new MoveFacts(true, false, List.of()));
        return new Sighting(
                orders.epoch(),
                Optional.of(new Look(LOOKS.incrementAndGet(), facts, false, false, 0, 0, 0, Duration.ZERO)),
                false,
                null,
                null);
    }
}
