package dev.switchback.core.decision;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.core.state.Announced;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.routing.HeldTokens;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something for the rules to decide on. Each is safe to repeat. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "input")
public sealed interface Input {
    /** An operator's command, with an agent's findings if an earlier outcome asked for them, and for a move's cutover the port's sessions. */
    record Operate(CommandRequest request, @Nullable Findings findings, PortSessions sessions) implements Input {
        public Operate {
            sessions = Objects.requireNonNullElse(sessions, PortSessions.NONE);
        }

        public Operate(CommandRequest request, @Nullable Findings findings) {
            this(request, findings, PortSessions.NONE);
        }
    }

    /**
     * A contract since whose arrival these shards of its dataset have not been looked at, or a command that
     * {@code Detaches.needsOldServers} for which these links' old servers did not answer, or a step forward during these
     * outages. Only the leader makes one.
     */
    record OperateUnseen(Operate operate, List<Integer> shards, List<Blocker> outages) implements Input {
        public OperateUnseen(Operate operate, List<Integer> shards) {
            this(operate, shards, List.of());
        }
    }

    /** Asks what must be inspected to preview this plan. */
    record Preview(Plan plan, @Nullable StoreSpec store) implements Input {}

    /** The same for an index plan. */
    record PreviewIndex(IndexPlan plan, @Nullable SearchStoreSpec store) implements Input {}

    /** This layout's store has been out of reach for as long as its plan allows. */
    record Detach(String dataset, LayoutId layout) implements Input {}

    /** The new store of these links has been out of reach for too long to keep their writes waiting. */
    record Suspend(String dataset, LayoutId layout, List<Integer> links) implements Input {}

    /** What agents saw, in any order, and the agents that have fallen silent or spoken again. */
    record Observe(List<ShardReport> reports, Map<String, Boolean> live) implements Input {}

    /** What agents saw of indexes, in any order. */
    record ObserveIndexes(List<IndexReport> reports) implements Input {}

    /** For each agent of which it has changed, the shards that it is cut off from. */
    record CutOff(Map<String, List<String>> agents) implements Input {}

    /** Records an operator's act that changes nothing else in the state. */
    record Note(String actor, String action, String subject, String detail) implements Input {}

    /** The webhook's receiver has acknowledged this much. */
    record Announce(Announced announced) implements Input {}

    record EnrolAgent(String name, String url, List<String> near, int release) implements Input {
        public EnrolAgent(String name, String url, List<String> near) {
            this(name, url, near, AgentCall.RELEASE);
        }
    }

    record Join(String router, String url) implements Input {}

    /** A controller of an earlier release passes on no URL. */
    record Leave(String router, @Nullable String url) implements Input {}

    /** The epochs that the router in each place on the roll has confirmed, by dataset. */
    record Confirm(Map<String, Map<String, Epoch>> routers) implements Input {}

    /** By the leader's monotonic clock, the logged time should now be this. Only the leader makes one, and decides it once. */
    record CountTime(Instant counted) implements Input {}

    record EndRevivedTokens(HeldTokens held) implements Input {}

    record RecallAddresses(HeldAddresses held) implements Input {}

    /** Changes nothing; it lets a read pass through the log. */
    record Read() implements Input {}
}
