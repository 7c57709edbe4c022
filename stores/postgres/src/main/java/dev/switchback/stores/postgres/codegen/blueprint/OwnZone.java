package dev.switchback.stores.postgres.codegen.blueprint;

import com.zaxxer.hikari.HikariConfig;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DefaultSettings;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The time zone that a psql session of our role would have, and the one that a shard's functions take it to be. Fills in own_zone.sql.
 *
 * @param isKept false while the functions are an earlier release's
 * @param given by ALTER ROLE or ALTER DATABASE
 * @param ofLog what initdb also gave the server, and so the best guess until a login has told
 * @param ofSession the agent's own, which the driver names
 */
public record OwnZone(
        boolean isKept,
        @Nullable String held,
        @Nullable String given,
        String ofLog,
        String ofSession,
        String run,
        long configuredMicros) {
    private static final Logger LOG = LoggerFactory.getLogger(OwnZone.class);
    private static final Set<String> UTC = Set.of("UTC", "Etc/UTC");
    private static final Pattern READS_NO_ZONE =
            Pattern.compile("-?[\\d.]++|true|false|'[^']*+'(::[\\w .\\[\\]]++)?|nextval\\('[^']*+'(::regclass)?\\)");
    private static final Duration RETRY = Duration.ofMinutes(1);
    private static final Map<HikariConfig, Login> LOGINS = Collections.synchronizedMap(new WeakHashMap<>());

    /** What a login has told of the server's own zone, and of which configuration. */
    private record Login(String zone, String run, long configuredMicros, boolean answered, long atNanos) {}

    public static String query(Names names) {
        return names.template()
                .with("stateName", Sql.literal(names.state()))
                .with("givenToRole", DefaultSettings.givenToRole("TimeZone"))
                .render("codegen/blueprint/own_zone#facts");
    }

    /** For a script that creates the dataset's functions. */
    public static String functions(Session session, Names names) {
        OwnZone found = read(session, names);
        String zone = found.guessed();
        return (found.isKept ? "" : function(names, found.isAllUtc(zone) ? null : zone)) + "\n"
                + switching(names.template())
                        .with(
                                "givenToRole",
                                new SqlTemplate().with("setting", "_name").render("model/conversions#given_to_role"))
                        .render("codegen/blueprint/own_zone#functions");
    }

    /** Adds {@code asTheUser} and {@code asPinned}, the expressions that change to the user's settings and back. */
    static SqlTemplate switching(SqlTemplate template) {
        return template.with("asTheUser", template.render("codegen/blueprint/own_zone#as_the_user"))
                .with("asPinned", template.render("codegen/blueprint/own_zone#as_pinned"));
    }

    /** A column's default, as an expression that is evaluated in this zone. */
    public static String evaluated(Names names, String expression, String type) {
        String typed = "(" + expression + ")::" + type;
        return READS_NO_ZONE.matcher(expression).matches()
                ? typed
                : switching(names.template()).with("expression", typed).render("codegen/blueprint/own_zone#evaluated");
    }

    /** Runs statements of a transaction in this zone, which the user's checks may read. */
    public static void execute(Session session, Names names, String statements) {
        OwnZone found = read(session, names);
        String zone = found.isKept ? Objects.requireNonNullElse(found.held, "UTC") : found.guessed();
        session.execute("SET LOCAL TimeZone = %s;\n%s\nSET LOCAL TimeZone = %s"
                .formatted(Sql.literal(zone), statements, Sql.literal(found.ofSession)));
    }

    /** Gives the functions the zone that a new session would have now. */
    public void follow(Server server, Names names, Session session) {
        if (!isKept) {
            return;
        }
        String zone = wanted(server);
        if (zone.equals(held) || isAllUtc(zone)) {
            return;
        }
        SqlTemplate template = names.template().with("function", function(names, zone));
        try {
            session.execute("DO " + Sql.literal(template.render("codegen/blueprint/own_zone#replace")));
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            LOG.warn("{}: writes cannot take up the time zone {}: {}", names.dataset(), zone, e.getMessage());
        }
    }

    /** That of a session which is given none. */
    public static String ofServer(Session session, Server server, Names names) {
        return read(session, names).ofServer(server);
    }

    public String ofServer(Server server) {
        return given != null ? ofLog : ofTheServer(server.login());
    }

    private static OwnZone read(Session session, Names names) {
        return session.records(query(names), OwnZone.class).getFirst();
    }

    private String guessed() {
        return Objects.requireNonNullElse(given, ofLog);
    }

    private String wanted(Server server) {
        return given != null ? given : ofTheServer(server.login());
    }

    private boolean isAllUtc(String zone) {
        return held == null && UTC.contains(zone) && UTC.contains(ofSession);
    }

    private String ofTheServer(HikariConfig config) {
        Login last = LOGINS.get(config);
        if (last != null
                && last.run().equals(run)
                && last.configuredMicros() >= configuredMicros
                && (last.answered() || System.nanoTime() - last.atNanos() < RETRY.toNanos())) {
            return last.zone();
        }
        Optional<String> told = DefaultSettings.fromASilentLogin(config, "TimeZone");
        String zone = told.orElse(last == null ? ofLog : last.zone());
        LOGINS.put(config, new Login(zone, run, configuredMicros, told.isPresent(), System.nanoTime()));
        return zone;
    }

    private static String function(Names names, @Nullable String zone) {
        return names.template()
                .with("body", Sql.literal("SELECT " + (zone == null ? "NULL" : Sql.literal(zone)) + "::text"))
                .render("codegen/blueprint/own_zone#function");
    }
}
