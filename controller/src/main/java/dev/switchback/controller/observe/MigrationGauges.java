package dev.switchback.controller.observe;

import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.ShadowFigures;
import dev.switchback.protocol.orders.ShardProgress;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code status} says, as metrics. Labels hold names and codes, and never a message or a key. */
public final class MigrationGauges {
    private enum Metric {
        MIGRATION_PHASE("1 for the phase that it is in"),
        MIGRATION_BUSY("1 while work is under way that needs no operator"),
        MIGRATION_PAUSED("1 while an operator has paused it"),
        MIGRATION_RECORDS("Records in all, copied, and verified in this round"),
        MIGRATION_RECORDS_PER_SECOND("Records copied or verified"),
        MIGRATION_ETA_SECONDS("Until the slowest shard ends its copy or its verify round"),
        MIGRATION_SLICES("Slices by the layout that serves them"),
        MIGRATION_LAGGING_ROUTERS("Routers that have not confirmed the present epoch"),
        MIGRATION_WINDOW_END_TIMESTAMP_SECONDS("When the window for rollback has run"),
        MIGRATION_TARGET_P99_SECONDS("The write p99 that the throttle aims to stay within"),
        MIGRATION_SHADOW_READS("Shadow reads since the last verification, by whether the layouts agreed"),
        MIGRATION_SHADOW_READ_SECONDS("How long the latest shadow reads took on the slowest shard"),
        SHARD_WRITE_P99_SECONDS("The write p99 of the last tenth of a second, as the throttle sees it"),
        BLOCKER("1 for each blocker of a migration, index or dataset that calls for an operator"),
        TROUBLE("1 for each way in which a node or a shard is unwell");

        private final String help;

        Metric(String help) {
            this.help = help;
        }
    }

    private final Map<Metric, MultiGauge> gauges = new HashMap<>();
    private final Map<Metric, List<MultiGauge.Row<?>>> rows = new HashMap<>();

    public MigrationGauges(MeterRegistry metrics) {
        for (Metric metric : Metric.values()) {
            gauges.put(
                    metric,
                    MultiGauge.builder("switchback." + word(metric).replace('_', '.'))
                            .description(metric.help)
                            .register(metrics));
        }
    }

    /** A controller that is out of touch exports none, so that a query over all of them never meets an old value. */
    public void update(Observer.Picture picture) {
        rows.clear();
        if (picture.inTouch()) {
            picture.details().forEach(this::add);
            picture.lasting().keySet().forEach(raised -> {
                if (raised.subject().equals(Observer.CLUSTER)) {
                    add(Metric.TROUBLE, Tags.of("code", raised.code()), 1);
                } else {
                    add(Metric.BLOCKER, Tags.of("subject", raised.subject(), "code", raised.code()), 1);
                }
            });
        }
        gauges.forEach((metric, gauge) -> gauge.register(rows.getOrDefault(metric, List.of()), true));
    }

    private void add(MigrationDetail detail) {
        MigrationStatus status = detail.status();
        Tags tags = Tags.of("migration", status.name());
        add(Metric.MIGRATION_PHASE, tags.and("dataset", status.dataset(), "phase", word(status.phase())), 1);
        add(Metric.MIGRATION_BUSY, tags, status.busy() ? 1 : 0);
        add(Metric.MIGRATION_PAUSED, tags, status.paused() ? 1 : 0);
        add(Metric.MIGRATION_RECORDS, tags.and("state", "total"), status.totalRecords());
        add(Metric.MIGRATION_RECORDS, tags.and("state", "copied"), status.copiedRecords());
        add(Metric.MIGRATION_RECORDS, tags.and("state", "verified"), status.verifiedRecords());
        add(Metric.MIGRATION_RECORDS_PER_SECOND, tags, status.recordsPerSecond());
        add(Metric.MIGRATION_ETA_SECONDS, tags, status.etaSeconds());
        add(Metric.MIGRATION_SLICES, tags.and("authority", "new"), status.slicesCutOver());
        add(Metric.MIGRATION_SLICES, tags.and("authority", "old"), status.slices() - status.slicesCutOver());
        add(Metric.MIGRATION_LAGGING_ROUTERS, tags, detail.laggingRouters().size());
        add(Metric.MIGRATION_TARGET_P99_SECONDS, tags, status.throttle().targetP99Millis() / 1000);
        if (status.windowEndsAt() != null) {
            add(
                    Metric.MIGRATION_WINDOW_END_TIMESTAMP_SECONDS,
                    tags,
                    status.windowEndsAt().getEpochSecond());
        }
        ShadowFigures shadow = status.shadowReads();
        if (shadow != null) {
            add(Metric.MIGRATION_SHADOW_READS, tags.and("result", "same"), shadow.reads() - shadow.differences());
            add(Metric.MIGRATION_SHADOW_READS, tags.and("result", "different"), shadow.differences());
            add(tags.and("layout", "old"), shadow.oldLayout());
            add(tags.and("layout", "new"), shadow.newLayout());
        }
        for (MigrationDetail.ShardDetail shard : detail.shards()) {
            ShardProgress figures = shard.figures();
            if (figures != null) {
                add(Metric.SHARD_WRITE_P99_SECONDS, tags.and("shard", shard.name()), figures.writeP99Millis() / 1000);
            }
        }
    }

    private void add(Tags tags, ShadowFigures.Latency latency) {
        add(Metric.MIGRATION_SHADOW_READ_SECONDS, tags.and("percentile", "50"), latency.p50Millis() / 1000);
        add(Metric.MIGRATION_SHADOW_READ_SECONDS, tags.and("percentile", "99"), latency.p99Millis() / 1000);
    }

    private void add(Metric metric, Tags tags, @Nullable Number value) {
        if (value != null) {
            rows.computeIfAbsent(metric, _ -> new ArrayList<>()).add(MultiGauge.Row.of(tags, value));
        }
    }

    private static String word(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }
}
