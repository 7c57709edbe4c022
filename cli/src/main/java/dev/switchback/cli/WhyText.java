package dev.switchback.cli;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationDetail.Gate;
import dev.switchback.protocol.operator.MigrationDetail.ShardDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.ShardProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What everything is waiting for, shard by shard and gate by gate. */
final class WhyText {
    private static final int SHARDS_SHOWN = 10;

    private WhyText() {}

    static String of(List<Blocker> troubles, List<DatasetStatus> datasets, List<MigrationDetail> details) {
        String text = Stream.of(
                        Stream.of(StatusText.blockers("trouble", troubles)),
                        datasets.stream().map(StatusText::dataset),
                        details.stream().map(WhyText::migration))
                .flatMap(parts -> parts)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining("\n"));
        return text.isEmpty() ? "nothing is waiting" : text;
    }

    private static String migration(MigrationDetail detail) {
        MigrationStatus status = detail.status();
        StringBuilder text = new StringBuilder(StatusText.line(status)).append('\n');
        text.append("waiting for: " + waitingFor(detail) + "\n");
        text.append(shards(detail).indent(2));
        if (!detail.laggingRouters().isEmpty()) {
            text.append("routers behind epoch " + status.epoch() + ": "
                    + StatusText.some(detail.laggingRouters().stream()
                            .map(router -> router.name() + " (at " + router.confirmed() + ")")
                            .toList())
                    + "\n");
        }
        Set<String> toExplain =
                status.blockers().stream().map(Blocker::code).collect(Collectors.toCollection(HashSet::new));
        Set<String> atGates = detail.gates().stream()
                .flatMap(gate -> gate.blockers().stream())
                .map(Blocker::code)
                .collect(Collectors.toSet());
        text.append(StatusText.blockers(
                "blocker",
                status.blockers().stream()
                        .filter(blocker -> !atGates.contains(blocker.code()))
                        .toList()));
        detail.gates().forEach(gate -> text.append(gate(gate, toExplain)));
        return text.append(status.next() == null ? "" : "next: " + status.next() + "\n")
                .toString();
    }

    private static String waitingFor(MigrationDetail detail) {
        MigrationStatus status = detail.status();
        if (!detail.attention().isEmpty()) {
            return detail.attention().stream().map(Blocker::code).collect(Collectors.joining(", "));
        }
        if (status.busy()) {
            return "work under way, which needs no command";
        }
        if (status.blockers().size() == 1 && status.blockers().getFirst().code().equals("window_open")) {
            return "the end of the window";
        }
        return status.next() == null ? "nothing" : "an operator's command";
    }

    /** Those with a reason of their own come first, and then those with the most left to do. */
    private static String shards(MigrationDetail detail) {
        List<String> lines = detail.shards().stream()
                .filter(shard -> !reasons(shard).isEmpty() || left(shard) > 0 || isHandingOver(shard))
                .sorted(Comparator.comparing(
                                (ShardDetail shard) -> reasons(shard).isEmpty())
                        .thenComparing(WhyText::left, Comparator.reverseOrder()))
                .map(WhyText::shard)
                .toList();
        int more = lines.size() - SHARDS_SHOWN;
        return lines.stream().limit(SHARDS_SHOWN).collect(Collectors.joining())
                + (more > 0 ? "and " + more + " more (see --output json)\n" : "");
    }

    private static String shard(ShardDetail shard) {
        List<String> parts = new ArrayList<>(List.of(
                shard.name(), Objects.requireNonNullElse(shard.agent(), "no agent"), StatusText.word(shard.phase())));
        ShardProgress figures = shard.figures();
        if (figures != null && left(shard) > 0) {
            parts.add(ReadableNumbers.counted(left(shard), "record") + " left");
            parts.add(ReadableNumbers.rate(figures.recordsPerSecond()));
        }
        if (isHandingOver(shard)) {
            parts.add("handing slices over");
        }
        reasons(shard).forEach(reason -> parts.add(reason.code() + ": " + reason.message()));
        return String.join("  ", parts) + "\n";
    }

    private static List<Blocker> reasons(ShardDetail shard) {
        return Stream.concat(shard.faults().stream(), shard.waiting().stream()).toList();
    }

    private static boolean isHandingOver(ShardDetail shard) {
        return shard.slices().contains(MigrationDetail.Authority.TO_NEW)
                || shard.slices().contains(MigrationDetail.Authority.TO_OLD);
    }

    private static long left(ShardDetail shard) {
        ShardProgress figures = shard.figures();
        if (figures == null) {
            return 0;
        }
        if (shard.phase() == MigrationStatus.Phase.BACKFILL) {
            return Math.max(0, figures.totalRecords() - figures.copiedRecords());
        }
        return figures.recordsPerSecond() > 0 ? Math.max(0, figures.totalRecords() - figures.verifiedRecords()) : 0;
    }

    /** The advice of a later gate would be wrong for now, so only what stops the next step is spelt out, and once. */
    private static String gate(Gate gate, Set<String> toExplain) {
        Map<String, Blocker> byCode = new LinkedHashMap<>();
        gate.blockers().forEach(blocker -> byCode.putIfAbsent(blocker.code(), blocker));
        return gate.command() + ": "
                + switch (gate.verdict()) {
                    case OPEN -> "open\n";
                    case ALREADY_SO -> "not needed; " + gate.message() + "\n";
                    case BLOCKED ->
                        "blocked by " + String.join(", ", byCode.keySet()) + "\n"
                                + StatusText.blockers(
                                                "blocker",
                                                byCode.values().stream()
                                                        .filter(blocker -> toExplain.remove(blocker.code())
                                                                || gate.command()
                                                                        .equals("rollback"))
                                                        .toList())
                                        .indent(2);
                };
    }
}
