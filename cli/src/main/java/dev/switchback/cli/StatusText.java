package dev.switchback.cli;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.DurationText;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.ClusterStatus.AgentStatus;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.ClusterStatus.RouterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.ShadowFigures;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Statuses for people. */
final class StatusText {
    private static final int NAMES_SHOWN = 10;

    private StatusText() {}

    /** The one line that tells all. */
    static String line(MigrationStatus status) {
        List<String> parts = new ArrayList<>(List.of(status.name(), phase(status)));
        if (status.blockers().stream().anyMatch(blocker -> blocker.code().equals(WhenDown.SUSPENDED))) {
            parts.add("suspended");
        }
        if (status.paused()) {
            parts.add("paused");
        } else if (status.busy()) {
            if (status.recordsPerSecond() > 0) {
                parts.add(ReadableNumbers.rate(status.recordsPerSecond()));
            }
            if (status.etaSeconds() != null) {
                parts.add("ETA " + DurationText.brief(Duration.ofSeconds(status.etaSeconds())));
            }
        }
        parts.add("epoch " + status.epoch());
        parts.add("routers " + status.routersConfirmed() + "/" + status.routers());
        if (!status.waiting().isEmpty()) {
            int more = status.waiting().size() - 1;
            parts.add(status.waiting().getFirst() + (more > 0 ? " (and " + more + " more)" : ""));
        }
        return Printable.message(String.join("  ", parts));
    }

    static String migration(MigrationStatus status) {
        return migration(status, true);
    }

    /** The cluster's status says once, under the index, what all of its migrations share. */
    private static String withoutItsIndex(MigrationStatus status) {
        return migration(status, status.index() == null);
    }

    private static String migration(MigrationStatus status, boolean whole) {
        StringBuilder text = new StringBuilder(line(status)).append('\n');
        status.waiting().stream()
                .skip(1)
                .limit(NAMES_SHOWN)
                .forEach(reason -> text.append("  " + Printable.message(reason) + "\n"));
        if (whole && status.index() != null) {
            text.append(layouts(status.index()));
        }
        if (status.windowEndsAt() != null) {
            text.append("window ends " + status.windowEndsAt().truncatedTo(ChronoUnit.SECONDS) + "\n");
        }
        boolean cutOver = status.phase() == MigrationStatus.Phase.WINDOW;
        if (status.whenDown() != null && status.phase().compareTo(MigrationStatus.Phase.WINDOW) < 0) {
            text.append(status.whenDown().ofMove() + "\n");
        }
        if (status.shadowReads() != null && !cutOver) {
            text.append(shadowReads(status.shadowReads()));
        }
        if (whole) {
            status.notes().forEach(note -> text.append("note: " + Printable.message(note) + "\n"));
        }
        if (cutOver && !status.blockers().isEmpty()) {
            text.append("the cutover is done; these stand in the way of contract:\n");
        }
        text.append(blockers("blocker", status.blockers()));
        if (status.next() != null) {
            text.append("next: " + status.next() + "\n");
        }
        return text.toString();
    }

    static String dataset(DatasetStatus status) {
        return line(status) + "\n" + blockers("blocker", status.blockers());
    }

    static String progress(DatasetStatus status) {
        return line(status)
                + status.blockers().stream()
                        .findFirst()
                        .map(blocker -> "  " + Printable.message(blocker.message()))
                        .orElse("");
    }

    static String cluster(ClusterStatus cluster) {
        List<String> behind = cluster.routers().stream()
                .filter(router -> !router.current())
                .map(RouterStatus::name)
                .toList();
        List<String> down = cluster.agents().stream()
                .filter(agent -> !agent.live())
                .map(AgentStatus::name)
                .toList();
        String nodes = "leader " + Objects.requireNonNullElse(cluster.leader(), "unknown")
                + "  routers " + health(cluster.routers().size(), behind, "behind")
                + "  agents " + health(cluster.agents().size(), down, "down") + "\n"
                + blockers("trouble", cluster.troubles());
        if (cluster.datasets().isEmpty() && cluster.migrations().isEmpty()) {
            return nodes + "no datasets\nnext: switchback adopt FILE\n";
        }
        return nodes
                + section("datasets", cluster.datasets().stream().map(StatusText::dataset))
                + section("indexes", cluster.indexes().stream().map(StatusText::migration))
                + section("migrations", cluster.migrations().stream().map(StatusText::withoutItsIndex))
                + section("services", cluster.services().stream().map(StatusText::service));
    }

    static String throttle(Throttle throttle) {
        return "write p99 target "
                + (throttle.targetP99Millis() == 0 ? "off" : ReadableNumbers.plain(throttle.targetP99Millis()) + " ms")
                + "  max rate "
                + (throttle.maxRecordsPerSecond() == 0
                        ? "unlimited"
                        : ReadableNumbers.count(throttle.maxRecordsPerSecond()) + "/s");
    }

    static String blockers(String label, List<Blocker> blockers) {
        StringBuilder text = new StringBuilder();
        for (Blocker blocker : blockers) {
            text.append(label + " (" + blocker.code() + "): " + Printable.message(blocker.message()) + "\n");
            if (!blocker.keys().isEmpty()) {
                text.append("  keys: " + some(blocker.keys()) + "\n");
            }
            if (!blocker.next().isEmpty()) {
                text.append("  to go on: " + Printable.message(blocker.next()) + "\n");
            }
        }
        return text.toString();
    }

    private static String shadowReads(ShadowFigures shadow) {
        return "shadow reads " + ReadableNumbers.count(shadow.reads()) + "  differences "
                + ReadableNumbers.count(shadow.differences()) + "  old " + latency(shadow.oldLayout()) + "  new "
                + latency(shadow.newLayout()) + "\n";
    }

    private static String latency(ShadowFigures.Latency latency) {
        return String.format(Locale.ROOT, "%.2f ms (p99 %.2f)", latency.p50Millis(), latency.p99Millis());
    }

    private static String line(DatasetStatus status) {
        return String.join(
                "  ",
                status.name(),
                word(status.stage()) + (status.busy() ? " (changing)" : ""),
                "store " + status.store(),
                ReadableNumbers.counted(status.shards(), "shard"),
                "layout " + status.layout(),
                "epoch " + status.epoch());
    }

    private static String service(ServiceSpec service) {
        return String.join("  ", service.name(), service.path(), "dataset " + service.dataset())
                + new TreeMap<>(service.backends())
                        .entrySet().stream()
                                .map(backend -> "  " + backend.getKey() + " " + backend.getValue())
                                .collect(Collectors.joining())
                + "\n";
    }

    private static String layouts(MigrationStatus.IndexSummary index) {
        return "index " + index.name() + "  store " + index.store() + "  alias " + index.alias() + "\n"
                + index.layouts().stream()
                        .map(layout -> "  layout " + layout.name() + " (" + layout.concreteIndex() + ")"
                                + (layout.suspended() ? " is suspended" : layout.serving() ? " serves searches" : "")
                                + "\n")
                        .collect(Collectors.joining());
    }

    private static String phase(MigrationStatus status) {
        String verifying = ReadableNumbers.percentSoFar(status.verifiedRecords(), status.totalRecords());
        return word(status.phase())
                + switch (status.phase()) {
                    case BACKFILL -> " " + ReadableNumbers.percentSoFar(status.copiedRecords(), status.totalRecords());
                    case VERIFY -> status.busy() || status.paused() ? " " + verifying : " stopped";
                    case VERIFIED -> " " + ReadableNumbers.counted(status.verifiedRecords(), "record");
                    case SERVING ->
                        status.verifiedRecords() > 0 && status.blockers().isEmpty()
                                ? ", " + ReadableNumbers.counted(status.verifiedRecords(), "record") + " verified"
                                : "";
                    case CUTOVER -> " " + slices(status);
                    case ROLLBACK -> status.slicesCutOver() > 0 ? " " + slices(status) : "";
                    case CANARY, WINDOW ->
                        " " + slices(status)
                                + (status.busy() && status.recordsPerSecond() > 0 ? "  verify " + verifying : "");
                    case EXPAND, DETACHED, CONTRACT, CONTRACTED, ROLLED_BACK, RELEASING -> "";
                };
    }

    private static String slices(MigrationStatus status) {
        if (status.index() != null) {
            return status.slicesCutOver() > 0 ? "(the new layout serves)" : "(the new layout does not serve yet)";
        }
        return status.slicesCutOver() + "/" + status.slices() + " slices cut over";
    }

    private static String health(int all, List<String> unwell, String state) {
        return (all - unwell.size()) + "/" + all + (unwell.isEmpty() ? "" : " (" + state + ": " + some(unwell) + ")");
    }

    private static String section(String heading, Stream<String> entries) {
        String body = entries.collect(Collectors.joining());
        return body.isEmpty() ? "" : "\n" + heading + ":\n" + body.indent(2);
    }

    static String some(List<String> names) {
        int more = names.size() - NAMES_SHOWN;
        return names.stream().limit(NAMES_SHOWN).map(Printable::line).collect(Collectors.joining(", "))
                + (more > 0 ? " and " + more + " more (see --output json)" : "");
    }

    static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
