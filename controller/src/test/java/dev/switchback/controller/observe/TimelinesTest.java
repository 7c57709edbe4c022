package dev.switchback.controller.observe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationDetail;
import dev.switchback.protocol.operator.Overview.Sample;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimelinesTest {

    private final Timelines timelines = new Timelines();

    @Test
    void anHourIsCutToTheLastHalfAndThinnedWithoutLosingASpike() {
        for (int second = 0; second < 3600; second++) {
            look(second, List.of(detail(second == 3001 ? 900 : 7)));
        }
        List<Sample> points = timelines.of("split");

        assertThat(points).hasSizeBetween(200, 241).allMatch(point -> point.medianP99Millis() == 5);
        assertThat(points.getFirst().epochSecond()).isBetween(1800L, 1810L);
        assertThat(points.getLast()).isEqualTo(new Sample(3599, 100, 5, 7));
        assertThat(points).map(Sample::worstP99Millis).containsOnlyOnce(900.0);

        look(3600, List.of());
        assertThat(timelines.of("split")).isEmpty();
    }

    private void look(long second, List<MigrationDetail> details) {
        timelines.add(
                new Observer.Picture(Instant.ofEpochSecond(second), true, List.of(), details, Map.of(), Map.of()));
    }

    /** One shard has had no writes, and one is silent. */
    private static MigrationDetail detail(double slowestMillis) {
        return Json.read("""
                {"status": {"name": "split", "records_per_second": 100},
                 "shards": [{"figures": {"write_p99_millis": %s}}, {"figures": {"write_p99_millis": 5}},
                            {"figures": {"write_p99_millis": 3}}, {"figures": {"write_p99_millis": 0}}, {}]}
                """.formatted(slowestMillis), MigrationDetail.class);
    }
}
