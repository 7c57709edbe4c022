package dev.switchback.agent.index;

import dev.switchback.agent.index.IndexWatch.Standing;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has an index's aliases fail while the layout that they lead to is suspended or behind. It opens them only on evidence, since
 * another agent may have shut them.
 */
final class AliasGuard {

    private static final Logger LOG = LoggerFactory.getLogger(AliasGuard.class);
    private static final Duration SHUT_INTERVAL = Duration.ofSeconds(2);

    private final ServedIndex index;
    private final Function<LayoutId, Standing> standing;
    private boolean mayBeShut = true;
    private long shutDueNanos = System.nanoTime();

    AliasGuard(ServedIndex index, Function<LayoutId, Standing> standing) {
        this.index = index;
        this.standing = standing;
    }

    boolean mayBeShut() {
        return mayBeShut;
    }

    boolean isStale(IndexLayout layout) {
        return standing.apply(layout.id()) == Standing.STALE;
    }

    /** For the layout that searches use. It is not tried on a cluster that may hang, and its failure stops no switch. */
    void tend(IndexLayout layout, boolean barred) {
        boolean unfit = barred || isStale(layout);
        mayBeShut |= unfit;
        if (!mayBeShut) {
            return;
        }
        index.pulse(layout).beat();
        if (!index.pulse(layout).reachesCluster()) {
            return;
        }
        try {
            if (!unfit) {
                openIfCurrent(layout);
            } else if (System.nanoTime() - shutDueNanos >= 0) {
                shutDueNanos = System.nanoTime() + SHUT_INTERVAL.toNanos();
                index.store().shutAliases(layout);
            }
        } catch (StoreException e) {
            LOG.debug("the aliases of {} stay as they are for now", layout.concreteIndex(), e);
        }
    }

    /** It looks afresh each time, because a slow agent may have shut them late. */
    void openIfCurrent(IndexLayout layout) {
        if (standing.apply(layout.id()) == Standing.CURRENT) {
            mayBeShut = !index.store().openAliases(layout);
        }
    }
}
