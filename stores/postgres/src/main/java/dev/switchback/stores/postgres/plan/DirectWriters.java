package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.DirectSql;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.PlannedFact;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names those whose writes a move would refuse, so that a nightly job does not learn of it from an error. */
public record DirectWriters(Inspector inspector, StoreSpec store, Names names) {

    record Writer(String who, String how) {}

    /** One blocker that names them all, unless the plan allows them or declares each gone. */
    public List<Blocker> against(DirectSql terms, MoveDesign design) {
        if (terms.allow()) {
            return List.of();
        }
        List<String> movingViews = MoveSchema.of(design.structures()).definitions().stream()
                .filter(PlannedFact::isViewOfWholeDatabase)
                .map(view -> "table " + view.holder())
                .toList();
        Map<String, String> writers = new TreeMap<>();
        inspector.onEveryShard(store, (session, _) -> read(session)).stream()
                .flatMap(List::stream)
                .filter(writer -> !terms.declaresGone(writer.who()) && !movingViews.contains(writer.who()))
                .forEach(writer -> writers.merge(
                        writer.who(), writer.how(), (one, other) -> one.compareTo(other) > 0 ? one : other));
        if (writers.isEmpty()) {
            return List.of();
        }
        return List.of(Blocker.of(
                DirectSql.BLOCKER,
                "the move would refuse writes that bypass the SQL port, and these may make some: "
                        + writers.entrySet().stream()
                                .map(writer -> writer.getKey() + ", " + writer.getValue())
                                .collect(Collectors.joining("; ")),
                "point each at a router's SQL port, and then add to the plan: direct_writers_gone: "
                        + Json.text(writers.keySet())
                        + "; or add direct_sql: allow, and their writes have one copy for a moment"));
    }

    private List<Writer> read(Session session) {
        if (!Installed.exists(session, names)) {
            // A draft's dataset has yet to be adopted.
            return List.of();
        }
        SqlTemplate template = names.template().with("name", new SqlTemplate().render("codegen/drift/reach#name"));
        if (!session.isTrue(template.fill("SELECT to_regclass(${stateName} || '.direct_writers') IS NOT NULL"))) {
            throw ProblemException.refused(
                    "not_upgraded",
                    "the shard still has an earlier release's functions, which record no writers",
                    "upgrade every agent, and wait for them to be replaced");
        }
        return Stream.concat(
                        session.records(template.render("plan/direct_writers#recorded"), Writer.class).stream()
                                .map(writer -> new Writer(writer.who(), "last on " + writer.how())),
                        session.records(template.render("plan/direct_writers#tables"), Writer.class).stream()
                                .map(writer -> new Writer(writer.who(), "by " + writer.how())))
                .toList();
    }
}
