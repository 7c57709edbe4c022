package dev.switchback.agent.index;

import dev.switchback.agent.index.IndexWatch.Standing;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the aliases of a layout that does not serve, such as one to try a rebuild, fail while it is suspended or behind. */
final class SideAliasGuard {

    private static final Logger LOG = LoggerFactory.getLogger(SideAliasGuard.class);
    private static final Duration SHUT_INTERVAL = Duration.ofSeconds(2);

    /** A slow agent may have shut them late. */
    private static final Duration OPEN_INTERVAL = Duration.ofSeconds(30);

    private record Done(boolean shut, long dueAgainNanos) {}

    private final ServedIndex index;
    private final Function<LayoutId, Standing> standing;
    private final Map<LayoutId, Done> last = new HashMap<>();

    SideAliasGuard(ServedIndex index, Function<LayoutId, Standing> standing) {
        this.index = index;
        this.standing = standing;
    }

    /** It is not tried on a cluster that may hang, and its failure stops no switch. */
    void tend(Feed.Fence fence) {
        last.keySet().removeIf(id -> index.layout(id).isEmpty());
        index.layouts().forEach(layout -> {
            Standing now = standing.apply(layout.id());
            boolean unfit = fence.barred().contains(layout.id()) || now == Standing.STALE;
            // They open only on evidence, since another agent may have shut them.
            if (unfit || now == Standing.CURRENT) {
                tend(layout, unfit);
            }
        });
    }

    private void tend(IndexLayout layout, boolean shut) {
        Done done = last.get(layout.id());
        if (done != null && done.shut() == shut && System.nanoTime() - done.dueAgainNanos() < 0) {
            return;
        }
        index.pulse(layout).beat();
        if (!index.pulse(layout).reachesCluster()) {
            return;
        }
        Duration pause = SHUT_INTERVAL;
        try {
            if (shut) {
                index.store().shutSideAliases(layout);
            } else {
                index.store().openSideAliases(layout);
                pause = OPEN_INTERVAL;
            }
        } catch (StoreException e) {
            LOG.debug("the aliases of {} stay as they are for now", layout.concreteIndex(), e);
        }
        last.put(layout.id(), new Done(shut, System.nanoTime() + pause.toNanos()));
    }
}
