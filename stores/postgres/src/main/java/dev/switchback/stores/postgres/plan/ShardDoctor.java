package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.Owners;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Subscriptions;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks one shard's server, and our rights on it. */
public record ShardDoctor(String shard, String url) {

    /** On a connection of its own, which proves today's password and shows today's defaults. */
    public List<Finding> examine(List<String> tables, @Nullable Long freeDiskBytes) {
        try (Server server = new Server(url);
                Session session = server.brief()) {
            return examine(session, tables, freeDiskBytes);
        } catch (StoreException | ProblemException e) {
            String reason = String.valueOf(e.getMessage());
            return List.of(Finding.failure(shard, "reachable", reason, fixFor(reason)));
        }
    }

    private List<Finding> examine(Session session, List<String> tables, @Nullable Long freeDiskBytes) {
        SqlTemplate template = new SqlTemplate();
        List<Finding> findings = new ArrayList<>();
        findings.add(Finding.ok(
                shard,
                "reachable",
                session.texts(template.render("plan/doctor#summary")).getFirst()
                        + (session.isPooled() ? "; through a pooler" : "")));
        List<String> found = new ArrayList<>();
        for (String table : tables) {
            try {
                found.add(Table.require(session, table).name());
            } catch (StoreException | ProblemException e) {
                findings.add(Finding.failure(
                        shard,
                        "table",
                        table + " cannot be found",
                        "check its name, the role's search_path, and its USAGE on the schema"));
            }
        }
        findings.addAll(session.query(
                template.render("plan/doctor#findings"),
                row -> new Finding(
                        Finding.Level.valueOf(row.getString(1).toUpperCase(Locale.ROOT)),
                        shard,
                        row.getString(2),
                        row.getString(3),
                        row.getString(4)),
                session.isPooled(),
                Server.MOST_CONNECTIONS,
                found.toArray(String[]::new),
                Objects.requireNonNullElse(freeDiskBytes, -1L)));
        WalAdvice.forCopyOf(session, found).ifPresent(advice -> findings.add(Finding.ok(shard, "wal_files", advice)));
        DumpAndPublicationRights.subscribersAtRisk(session, List.of(), List.of())
                .forEach(each -> findings.add(Finding.failure(shard, "publication", each.message(), each.next())));
        SearchPath.exposures(session, found)
                .forEach(each -> findings.add(
                        new Finding(Finding.Level.FAILURE, shard, "search_path", each.message(), each.next())));
        // These are the tables of all the store's datasets, so none is left out.
        Owners.of(session, found)
                .gains(session, List.of())
                .forEach(each -> findings.add(Finding.warning(shard, "owners_code", each.message(), each.next())));
        Subscriptions.feeding(session, found)
                .forEach(each -> findings.add(Finding.warning(
                        shard,
                        "subscription",
                        each.words() + "; its writes are captured, but it cannot follow a table to a new layout",
                        "end it before a move, or before the contract of a plan that changes that table")));
        return findings;
    }

    /** A pooler gives all its errors one code, so only the words tell them apart. */
    private static String fixFor(String reason) {
        if (reason.contains("statement pooling")) {
            return "set the pooler's pool_mode to transaction or session";
        }
        if (reason.contains("password") || reason.contains("authentication")) {
            return "put the role's password in that agent's pgpass file (PGPASSFILE or ~/.pgpass, mode 0600)";
        }
        if (reason.contains("too many") || reason.contains("connection slots")) {
            return "raise the limit on connections, or end idle sessions";
        }
        return "check that the server runs, that the URL's host, port, role and database are right, and pg_hba.conf";
    }
}
