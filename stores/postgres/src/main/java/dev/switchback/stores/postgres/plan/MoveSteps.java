package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;

/** The steps that {@code plan} shows for a move. */
final class MoveSteps {
    private MoveSteps() {}

    static List<PlanPreview.Step> of(StoreSpec from, StoreSpec to, Mapping old, MoveSchema transplant) {
        List<String> expand = new ArrayList<>(List.of(on(everyShard(to), transplant.create())));
        for (int shard = 0; shard < to.shards().size(); shard++) {
            expand.add(on(to.shardName(shard), transplant.createOnShard().get(shard)));
        }
        expand.add(on(everyShard(from), transplant.guardOld()));
        String drop = DropTarget.dropStatements(DropTarget.tables(old.tableNames()));
        return List.of(
                step(
                        "expand",
                        "creates the tables in " + to.name()
                                + ", and from then on acknowledges a write only once both stores have it",
                        "ACCESS EXCLUSIVE on the old tables for a moment",
                        true,
                        expand),
                step(
                        "backfill",
                        "copies the records in short chunks, then builds the secondary indexes",
                        "none",
                        true,
                        List.of(on(everyShard(to), Sql.lines(transplant.indexes(), MoveSchema.Index::create)))),
                step("verify", "compares every record in both stores", "none", true, List.of()),
                step(
                        "cutover",
                        "hands slices over to " + to.name() + ", and goes on writing " + from.name(),
                        "each store's fence, for a moment",
                        true,
                        List.of()),
                step(
                        "contract",
                        "stops mirroring, and drops the tables in " + from.name(),
                        "ACCESS EXCLUSIVE in each store for a moment",
                        false,
                        List.of(on(everyShard(to), transplant.atContract()), on(everyShard(from), drop))));
    }

    private static String everyShard(StoreSpec store) {
        return store.shards().size() == 1 ? store.shardName(0) : "every shard of " + store.name();
    }

    private static String on(String where, String sql) {
        return sql.isBlank() ? "" : "-- On " + where + "\n" + sql.strip();
    }

    private static PlanPreview.Step step(String name, String does, String locks, boolean reversible, List<String> sql) {
        return new PlanPreview.Step(
                name,
                does,
                locks,
                reversible,
                sql.stream().filter(text -> !text.isEmpty()).toList());
    }
}
