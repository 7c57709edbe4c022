package dev.switchback.stores.postgres;

import dev.switchback.fleet.LonePooler;
import dev.switchback.fleet.LoneServer;
import dev.switchback.stores.postgres.sql.Sql;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.function.Executable;

/** How a test's databases are run. {@code -Dhosting=NAME} runs every test that way. */
@SuppressWarnings("ImmutableEnumChecker") // The lists are unmodifiable.
enum Hosting {
    STOCK(false, List.of()),
    POOLED(true, List.of()),
    REPEATABLE_READ(false, List.of("default_transaction_isolation = 'repeatable read'")),
    OLD_DEFAULTS(false, oldDefaults()),
    POOLED_OLD_DEFAULTS(true, oldDefaults());

    private static final ScopedValue<Hosting> CURRENT = ScopedValue.newInstance();
    private static final Map<LoneServer, String> POOLERS = new ConcurrentHashMap<>();

    private final boolean pooled;
    private final List<String> defaults;

    Hosting(boolean pooled, List<String> defaults) {
        this.pooled = pooled;
        this.defaults = defaults;
    }

    private static List<String> oldDefaults() {
        return List.of(
                "default_transaction_isolation = serializable",
                "statement_timeout = '1min'",
                "lock_timeout = '30s'",
                "idle_in_transaction_session_timeout = '1min'",
                "search_path = gone, public",
                "synchronous_commit = off",
                "datestyle = 'German, DMY'",
                "timezone = 'America/St_Johns'",
                "intervalstyle = sql_standard",
                "extra_float_digits = 0",
                "bytea_output = escape",
                "standard_conforming_strings = off",
                "escape_string_warning = off",
                "array_nulls = off",
                "transform_null_equals = on",
                "quote_all_identifiers = on",
                "check_function_bodies = off",
                "xmloption = document");
    }

    static Hosting current() {
        return CURRENT.orElse(valueOf(System.getProperty("hosting", STOCK.name())));
    }

    /** The databases that the test makes on this thread are run this way. */
    void run(Executable test) throws Throwable {
        ScopedValue.where(CURRENT, this).call(() -> {
            test.execute();
            return this;
        });
    }

    /** Where agents and the application connect. */
    String address(LoneServer server) {
        return pooled ? POOLERS.computeIfAbsent(server, Hosting::startPooler) : server.address();
    }

    /** A pooler of the age that Debian ships cannot follow named statements, so its clients prepare none. */
    String applicationOptions() {
        return pooled ? "?prepareThreshold=0" : "";
    }

    String setDefaults(String database) {
        return Sql.lines(defaults, setting -> "ALTER DATABASE " + database + " SET " + setting + ";");
    }

    private static String startPooler(LoneServer server) {
        try {
            return LonePooler.start(server, List.of(server.owner(), "application"));
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
