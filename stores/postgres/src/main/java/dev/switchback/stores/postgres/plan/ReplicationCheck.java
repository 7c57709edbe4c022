package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Subscriptions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Refuses a plan that would stop logical replication, out of a shard or into it. */
public record ReplicationCheck(Inspector inspector, Inspection.OfPlan request) {

    /** For a step that makes no table but ours. */
    public static void ofOurOwnTables(Inspector inspector, StoreSpec store) {
        require(inspector, store, session -> DumpAndPublicationRights.subscribersAtRisk(session, List.of(), List.of()));
    }

    private static void require(Inspector inspector, StoreSpec store, Function<Session, List<Blocker>> check) {
        inspector.onEveryShard(store, (session, _) -> {
            Refusals.throwIfAny(check.apply(session));
            return true;
        });
    }

    public void inOneStore(Rehearsal.Outcome rehearsed) {
        List<String> standIns = rehearsed.blueprint().old().tableNames();
        List<String> widened =
                Objects.requireNonNull(rehearsed.blueprint().migration()).expansion().addedColumns().stream()
                        .map(added -> rehearsed.real().tableNames().get(standIns.indexOf(added.table())))
                        .toList();
        require(
                inspector,
                request.store(),
                session -> DumpAndPublicationRights.subscribersAtRisk(
                        session, names(request.plan().tables()), widened));
    }

    public void ofMove(StoreSpec target) {
        List<String> moved = inspector.onShard(
                request.store(),
                0,
                (session, _) -> request.layout().holdsAGroup()
                        ? new Group(request.layout()).tableNames(session)
                        : Installed.require(session, Names.of(request.plan().dataset()))
                                .tables());
        require(
                inspector,
                request.store(),
                session -> Stream.concat(
                                DumpAndPublicationRights.subscribersAtRisk(session, List.of(), List.of()).stream(),
                                Subscriptions.inTheWay(session, moved).stream())
                        .toList());
        List<String> made = Stream.concat(moved.stream(), names(request.plan().tables()).stream())
                .toList();
        require(inspector, target, session -> DumpAndPublicationRights.subscribersAtRisk(session, made, List.of()));
    }

    private static List<String> names(List<TableSpec> tables) {
        return tables.stream().map(TableSpec::name).toList();
    }
}
