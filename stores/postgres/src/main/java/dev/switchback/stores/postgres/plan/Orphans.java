package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.LayoutResolver;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.record.Keyless;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.shard.MisfitList;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the rows that have no root row, in the tables that a plan drops or moves. No record shows them, so trying records does not. */
public record Orphans(Inspection.OfPlan request, long deadlineNanos) {

    /** Refuses a plan whose cutover would be held up by rows that have no record key at all. */
    public static void requireNoneKeyless(Session session, Inspection.OfPlan request) {
        if (request.layout().holdsAGroup()) {
            return;
        }
        List<DropTarget> doomed = DropTarget.of(session, request.layout(), request.plan());
        for (TableSpec spec : request.layout().tables()) {
            Table table = Table.require(session, spec.name());
            if (isLeaving(request, doomed, table.name())
                    && spec.recordKey().stream()
                            .map(table::column)
                            .anyMatch(column -> !column.notNull()
                                    && session.isTrue("SELECT " + Expansion.strayCheck(table, column)))) {
                throw new ProblemException(Problem.refused(List.of(Keyless.in(table.name()))));
            }
        }
    }

    private static boolean isLeaving(Inspection.OfPlan request, List<DropTarget> doomed, String table) {
        return request.target() != null
                || doomed.stream().anyMatch(each -> each.table().equals(table));
    }

    Misfits find(Session session, int shard) {
        Names names = Names.of(request.plan().dataset());
        session.begin("");
        Keys keys = Keys.installed(session, names, request.slicing());
        Mapping old = LayoutResolver.plain(session, names, request.slicing().keyColumns())
                .resolve(request.layout(), null);
        int most = MisfitList.shareOf(request.store().shards().size());
        Map<String, Misfits.Entry> found = new LinkedHashMap<>();
        for (MappedTable child : leavingChildren(session, old)) {
            String reason = child.name() + " has rows for it, but " + old.root().name() + " has none";
            List<String> labels = labels(session, keys, old.root(), child, most + 1);
            if (labels == null) {
                return new Misfits(List.copyOf(found.values()), null, LookAhead.OUT_OF_TIME);
            }
            labels.forEach(label -> found.putIfAbsent(
                    label, new Misfits.Entry(label, request.store().shardName(shard), reason)));
        }
        return MisfitList.cut(List.copyOf(found.values()), most, null, null);
    }

    private List<MappedTable> leavingChildren(Session session, Mapping old) {
        List<DropTarget> doomed = DropTarget.of(session, request.layout(), request.plan());
        return old.tables().stream()
                .filter(table -> !table.equals(old.root()))
                .filter(table -> isLeaving(request, doomed, table.name()))
                .toList();
    }

    /** Null if the time ran out. */
    private @Nullable List<String> labels(Session session, Keys keys, MappedTable root, MappedTable child, int limit) {
        long millis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
        if (millis < 1) {
            return null;
        }
        String query = keys.template()
                .with("key", keys.of("t.", child.key()))
                .with("table", child.name())
                .with("columns", Sql.columns("t.", child.key()))
                .with("root", root.name())
                .with("rootColumns", Sql.columns("r.", root.key()))
                .with("limit", limit)
                .render("shard/misfits#orphans");
        session.execute("SET LOCAL statement_timeout = " + (millis + 1));
        try {
            return session.plainQuery(query, row -> row.getString(1));
        } catch (StoreException e) {
            if (System.nanoTime() - deadlineNanos < 0) {
                throw e;
            }
            return null;
        }
    }
}
