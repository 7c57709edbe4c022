package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What has reached only the new tables since they took the names. Every way back asks this, and asks again under its lock. */
record Uncarried(Session session, Names names) {
    /**
     * @param now null if it has been dropped
     * @param make null if it takes a scan
     */
    record Change(
            String holder,
            String kind,
            String name,
            @Nullable String now,
            @Nullable String make) {
        FactKey key() {
            return new FactKey(holder, kind, name);
        }
    }

    List<Change> changes() {
        SqlTemplate template = names.template();
        return session.records(
                template.with("rules", template.render("codegen/drift/facts#rules"))
                        .render("shard/way_back#uncarried_definitions"),
                Change.class);
    }

    List<FactKey> definitions() {
        return changes().stream().map(Change::key).toList();
    }

    List<String> lostNames() {
        return session.texts(names.template().render("shard/way_back#lost_names"));
    }

    /** It changes whenever one of our triggers is turned off or on. */
    String triggerVersions() {
        return session.texts(names.template().render("shard/way_back#trigger_versions"))
                .getFirst();
    }

    /** What has become of the rows that went past our triggers. */
    enum Rows {
        NONE,
        /** Both layouts have some. Once they are listed as differences, a removal keeps them. */
        TO_COMPARE,
        TO_REPAIR,
        /** A repair has found that the old tables cannot hold some. */
        REFUSED
    }

    Rows rows() {
        return Rows.valueOf(session.texts(aboutLoads().render("shard/way_back#uncarried_rows"))
                .getFirst());
    }

    private SqlTemplate aboutLoads() {
        SqlTemplate sides = UntriggeredWrites.withSides(names.template());
        return sides.with("oldIsLoaded", sides.render("shard/way_back#old_is_loaded"));
    }

    boolean awaitsRepair(long round) {
        return session.isTrue(names.template().render("shard/way_back#awaits_repair"), round);
    }

    Optional<Blocker> refusedRows() {
        return differences(
                "came past our triggers, and cannot be held by the old layout",
                "change or delete those, and the rollback goes on");
    }

    /** Once the layouts have been compared. */
    Optional<Blocker> disputedRows() {
        if (!session.isTrue(aboutLoads().render("shard/way_back#both_are_loaded"))) {
            return Optional.empty();
        }
        return differences(
                "came to differ while our triggers were off in both layouts, and a rollback would show only the old one's rows",
                "find out which is right, and run repair --from old or --from new, which saves the other's rows; the rollback then goes on");
    }

    private Optional<Blocker> differences(String what, String next) {
        String flagged = "SELECT " + Flagged.query(names.state() + ".differences", "kind", "label");
        return Json.MAPPER
                .readValue(session.texts(flagged).getFirst(), Flagged.class)
                .blocker("differences", what, next);
    }
}
