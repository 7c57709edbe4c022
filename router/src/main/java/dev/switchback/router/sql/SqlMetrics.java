package dev.switchback.router.sql;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** What the port counts. */
public final class SqlMetrics {
    private final MeterRegistry registry;
    private final List<Counter> transactionsByMode;
    private final Counter resent;
    private final Timer waits;

    SqlMetrics(MeterRegistry registry) {
        this.registry = registry;
        this.transactionsByMode = Arrays.stream(Entry.Mode.values())
                .map(mode -> registry.counter(
                        "switchback.router.sql.transactions",
                        "mode",
                        mode.name().toLowerCase(Locale.ROOT)))
                .toList();
        this.resent = registry.counter("switchback.router.sql.resent");
        this.waits = registry.timer("switchback.router.sql.store.waits");
    }

    @SuppressWarnings("EnumOrdinal")
    public // The list is made from the same enum.
    void countTransaction(Entry.Mode mode) {
        transactionsByMode.get(mode.ordinal()).increment();
    }

    public void countResent() {
        resent.increment();
    }

    /** Of a request, for a store to open. */
    void recordWait(long nanos) {
        waits.record(nanos, TimeUnit.NANOSECONDS);
    }

    /** A session that the port ended with an error. */
    void countEnded(String sqlState) {
        registry.counter("switchback.router.sql.sessions.ended", "sqlstate", sqlState)
                .increment();
    }
}
