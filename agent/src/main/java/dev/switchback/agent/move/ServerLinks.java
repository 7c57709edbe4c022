package dev.switchback.agent.move;

import dev.switchback.agent.move.stream.SealWatch;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The links of a move that lead to one new server, as one agent holds them, and what they share there. */
public final class ServerLinks {
    private final String agent;
    private final int newShard;
    private final IntFunction<LinkWork> ofLink;
    private final SealWatch sealWatch = new SealWatch();

    public ServerLinks(String agent, int newShard, IntFunction<LinkWork> ofLink) {
        this.agent = agent;
        this.newShard = newShard;
        this.ofLink = ofLink;
    }

    public SealWatch sealWatch() {
        return sealWatch;
    }

    /**
     * Those that the orders give to this agent, by number. Another agent may have the rest: one whose old shard this one cannot
     * reach, or all but a few where the old shards have more links than the new ones.
     */
    List<LinkWork> own(DatasetOrders orders) {
        return IntStream.range(0, orders.shards().size())
                .filter(link -> orders.slicing().link(link).to() == newShard
                        && agent.equals(orders.shards().get(link).agent()))
                .mapToObj(ofLink)
                .toList();
    }
}
