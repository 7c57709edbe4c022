package dev.switchback.controller.observe;

import dev.switchback.controller.observe.Observer.Picture;
import dev.switchback.core.state.Announced.Raised;
import dev.switchback.protocol.Blocker;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The latest picture of the state. Whatever has kept a newer one from being taken, one that is old says so. */
final class Pictures {
    static final String NOT_OBSERVED = "not_observed";

    private static final Duration OLD_AFTER = Duration.ofSeconds(10);

    private final LongSupplier nanos;
    private volatile Taken taken;

    private record Taken(Picture picture, long atNanos) {}

    Pictures(LongSupplier nanos) {
        this.nanos = nanos;
        this.taken = new Taken(
                new Picture(Instant.EPOCH, false, List.of(), List.of(), Map.of(), Map.of()), nanos.getAsLong());
    }

    void add(Picture picture) {
        taken = new Taken(picture, nanos.getAsLong());
    }

    /** An old one keeps its alarms, since nothing says that they have ended, and loses its figures. */
    Picture latest() {
        Taken last = taken;
        Picture picture = last.picture();
        Duration age = Duration.ofNanos(nanos.getAsLong() - last.atNanos());
        if (age.compareTo(OLD_AFTER) < 0) {
            return picture;
        }
        Blocker old = notObserved("this controller's alarms and metrics are " + age.toSeconds() + " s old");
        return new Picture(
                picture.at(),
                picture.inTouch(),
                Stream.concat(Stream.of(old), picture.troubles().stream()).toList(),
                List.of(),
                with(picture.present(), old),
                with(picture.lasting(), old));
    }

    static Blocker notObserved(String message) {
        return Blocker.of(NOT_OBSERVED, message, "go by switchback status, and report what the controller's log says");
    }

    private static Map<Raised, Blocker> with(Map<Raised, Blocker> alarms, Blocker trouble) {
        Map<Raised, Blocker> all = new LinkedHashMap<>(alarms);
        all.put(new Raised(Observer.CLUSTER, trouble.code()), trouble);
        return all;
    }
}
