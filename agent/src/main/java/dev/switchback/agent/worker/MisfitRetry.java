package dev.switchback.agent.worker;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Goes round a shard's misfits, a few at a time. One whose cause lay elsewhere, such as the other half of a duplicate, gets
 * no write of its own that would clear it. For one thread.
 */
public final class MisfitRetry {
    private static final Logger LOG = LoggerFactory.getLogger(MisfitRetry.class);
    private static final int AT_ONCE = 10;
    private static final Duration BETWEEN_TURNS = Duration.ofMillis(500);

    private final BiFunction<@Nullable List<String>, Integer, List<List<String>>> keysAfter;
    private final Consumer<List<List<String>>> retry;
    private @Nullable List<String> last;
    private long lastTurnNanos = System.nanoTime();

    public MisfitRetry(
            BiFunction<@Nullable List<String>, Integer, List<List<String>>> keysAfter,
            Consumer<List<List<String>>> retry) {
        this.keysAfter = keysAfter;
        this.retry = retry;
    }

    public void tend(DatasetOrders orders, Optional<Look> latest) {
        if (!isWanted(orders.migration(), latest) || System.nanoTime() - lastTurnNanos < BETWEEN_TURNS.toNanos()) {
            return;
        }
        try {
            List<List<String>> keys = keysAfter.apply(last, AT_ONCE);
            last = keys.size() < AT_ONCE ? null : keys.getLast();
            if (!keys.isEmpty()) {
                retry.accept(keys);
            }
        } catch (StoreException e) {
            // They stay listed, and the look reports whatever is wrong with the store.
            LOG.debug("misfits of {} were not tried again", orders.name(), e);
        }
        lastTurnNanos = System.nanoTime();
    }

    private static boolean isWanted(@Nullable MigrationOrders migration, Optional<Look> latest) {
        return migration != null
                && migration.stage() == MigrationOrders.Stage.MIRRORING
                && !migration.paused()
                && latest.map(look -> look.facts().mirror())
                        .filter(MirrorFacts::built)
                        .filter(facts -> facts.faults().stream()
                                .anyMatch(fault -> fault.code().equals("misfits")))
                        .isPresent();
    }
}
