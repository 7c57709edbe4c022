package dev.switchback.controller.observe;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.state.Announced.Raised;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationDetail;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PicturesTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Pictures pictures = new Pictures(nanos::get);

    @Test
    void anOldPictureSaysSoAndKeepsItsAlarmsButNoFigures() {
        Map<Raised, Blocker> alarms = Map.of(new Raised("split", "misfits"), Blocker.of("misfits", "", ""));
        Observer.Picture picture = new Observer.Picture(
                Instant.EPOCH, true, List.of(), List.of(Json.read("{}", MigrationDetail.class)), alarms, alarms);
        pictures.add(picture);
        assertThat(pictures.latest()).isEqualTo(picture);

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(pictures.latest().troubles()).singleElement().asString().contains("60 s old");
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        new MigrationGauges(metrics).update(pictures.latest());
        assertThat(metrics.getMeters())
                .map(meter -> meter.getId().getName() + " " + meter.getId().getTag("code"))
                .containsExactlyInAnyOrder("switchback.trouble not_observed", "switchback.blocker misfits");

        pictures.add(picture);
        assertThat(pictures.latest()).isEqualTo(picture);
    }

    @Test
    void soDoesAControllerThatHasNeverTakenOne() {
        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        assertThat(pictures.latest().troubles()).map(Blocker::code).containsExactly(Pictures.NOT_OBSERVED);
    }
}
