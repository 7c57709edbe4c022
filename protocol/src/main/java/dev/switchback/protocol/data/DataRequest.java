package dev.switchback.protocol.data;

import dev.switchback.protocol.LayoutId;
import java.util.List;

/**
 * One {@code GET}, or one or more writes that are applied in order, all or none. The reply is a {@link DataReply}.
 *
 * @param authority of the route that the router used
 */
public record DataRequest(String dataset, int shard, List<Operation> operations, LayoutId authority) {
    public static final String PATH = "/v1/data";

    /** A header of the reply: how long the agent had the request. */
    public static final String AGENT_MICROS = "switchback-agent-micros";

    /** A header of the request: how much longer than that the router's last call to this agent took. */
    public static final String HOP_MICROS = "switchback-hop-micros";

    public boolean writes() {
        for (Operation operation : operations) {
            if (operation.kind() != Operation.Kind.GET) {
                return true;
            }
        }
        return false;
    }

    /** Of all its bodies, in characters. */
    public int bodyLength() {
        int length = 0;
        for (Operation operation : operations) {
            length += operation.bodyLength();
        }
        return length;
    }
}
