package dev.switchback.agent;

import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.AgentReport;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reports to one controller, each with only what has changed since the last. For one thread. */
final class ReportLine {
    private static final Logger LOG = LoggerFactory.getLogger(ReportLine.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ApiClient controller;
    private Optional<Taken> last = Optional.empty();

    private record Taken(AgentReport report, AgentReport.Reply reply, long nanos) {}

    ReportLine(ApiClient controller) {
        this.controller = controller;
    }

    /** Whether the controller is a follower, and has lately been told the same. */
    boolean canDoWithout(AgentReport report) {
        return last.filter(taken -> !taken.reply().leads()
                        && System.nanoTime() - taken.nanos() < AgentReport.TO_A_FOLLOWER.toNanos()
                        && taken.report().equals(report))
                .isPresent();
    }

    /** How many shards, links and parts of indexes the last report that was taken had. */
    int size() {
        return last.map(taken -> taken.report().shards().size()
                        + taken.report().indexes().size())
                .orElse(0);
    }

    Optional<AgentReport.Reply> send(AgentReport whole) {
        AgentReport report = last.map(
                        taken -> whole.since(taken.report(), taken.reply().receipt()))
                .orElse(whole);
        last = Optional.empty();
        try {
            long began = System.nanoTime();
            AgentReport.Reply reply = controller.post(AgentReport.PATH, report, AgentReport.Reply.class, TIMEOUT);
            if (reply.receipt() != 0) {
                last = Optional.of(new Taken(whole, reply, began));
            } else if (report.since() != 0) {
                return send(whole);
            }
            return Optional.of(reply);
        } catch (ProblemException e) {
            LOG.debug("a report was not taken, and the next one replaces it", e);
            return Optional.empty();
        }
    }
}
