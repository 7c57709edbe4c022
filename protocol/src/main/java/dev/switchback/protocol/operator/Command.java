package dev.switchback.protocol.operator;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something that an operator asks for. Each is safe to repeat. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "verb")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Command.DefineStore.class, name = "define_store"),
    @JsonSubTypes.Type(value = Command.DefineSearchStore.class, name = "define_search_store"),
    @JsonSubTypes.Type(value = Command.Adopt.class, name = "adopt"),
    @JsonSubTypes.Type(value = Command.Release.class, name = "release"),
    @JsonSubTypes.Type(value = Command.Start.class, name = "start"),
    @JsonSubTypes.Type(value = Command.StartIndex.class, name = "start_index"),
    @JsonSubTypes.Type(value = Command.ReleaseIndex.class, name = "release_index"),
    @JsonSubTypes.Type(value = Command.Pause.class, name = "pause"),
    @JsonSubTypes.Type(value = Command.Resume.class, name = "resume"),
    @JsonSubTypes.Type(value = Command.AcceptDisks.class, name = "accept_disks"),
    @JsonSubTypes.Type(value = Command.SetThrottle.class, name = "throttle"),
    @JsonSubTypes.Type(value = Command.Verify.class, name = "verify"),
    @JsonSubTypes.Type(value = Command.Repair.class, name = "repair"),
    @JsonSubTypes.Type(value = Command.Amend.class, name = "amend"),
    @JsonSubTypes.Type(value = Command.Cutover.class, name = "cutover"),
    @JsonSubTypes.Type(value = Command.Rollback.class, name = "rollback"),
    @JsonSubTypes.Type(value = Command.Approve.class, name = "approve"),
    @JsonSubTypes.Type(value = Command.Contract.class, name = "contract"),
    @JsonSubTypes.Type(value = Command.Readdress.class, name = "readdress"),
    @JsonSubTypes.Type(value = Command.AddToken.class, name = "add_token"),
    @JsonSubTypes.Type(value = Command.RotateToken.class, name = "rotate_token"),
    @JsonSubTypes.Type(value = Command.ConfirmToken.class, name = "confirm_token"),
    @JsonSubTypes.Type(value = Command.RevokeToken.class, name = "revoke_token"),
    @JsonSubTypes.Type(value = Command.RevokeCertificate.class, name = "revoke_certificate"),
    @JsonSubTypes.Type(value = Command.AddFreeze.class, name = "add_freeze"),
    @JsonSubTypes.Type(value = Command.LiftFreeze.class, name = "lift_freeze"),
    @JsonSubTypes.Type(value = Command.RetireRouter.class, name = "retire_router"),
    @JsonSubTypes.Type(value = Command.DefineService.class, name = "define_service"),
    @JsonSubTypes.Type(value = Command.RemoveService.class, name = "remove_service"),
    @JsonSubTypes.Type(value = Command.LeaveOldStore.class, name = "leave_old_store")
})
public sealed interface Command {
    record DefineStore(StoreSpec store) implements Command {}

    /** A cluster's URLs may be replaced while indexes use it, because its nodes come and go. */
    record DefineSearchStore(SearchStoreSpec store) implements Command {}

    /** {@code store} is present where the dataset file defines its store. */
    record Adopt(DatasetSpec dataset, @Nullable StoreSpec store) implements Command {}

    record Release(String dataset) implements Command {}

    /** {@code store} is present where the plan file defines the store that it moves to. */
    record Start(
            Plan plan,
            Throttle throttle,
            boolean paused,
            @Nullable StoreSpec store) implements Command {}

    /** {@code store} is present where the plan file defines its store. */
    record StartIndex(
            IndexPlan plan,
            Throttle throttle,
            boolean paused,
            @Nullable SearchStoreSpec store) implements Command {}

    /** Stops keeping an index. With {@code detach} it ends without the store, and leaves that as it is. */
    record ReleaseIndex(String index, boolean detach) implements Command {}

    record Pause(String migration) implements Command {}

    record Resume(String migration) implements Command {}

    /** The operator's statement that a move's links are to open on the disks that their stores now have, whatever those lack. */
    record AcceptDisks(String migration) implements Command {}

    /** An absent limit stays as it is. */
    record SetThrottle(
            String migration,
            @Nullable Double targetP99Millis,
            @Nullable Long maxRecordsPerSecond) implements Command {}

    record Verify(String migration) implements Command {}

    record Repair(String migration, MigrationOrders.RepairSource from) implements Command {}

    /**
     * Carries a change of the tables into both layouts.
     *
     * @param plan present where the mapping is to change too
     * @param alter statements that widen columns, which nobody else can run during a migration
     */
    record Amend(
            String migration,
            @Nullable Plan plan,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String alter) implements Command {
        public Amend(String migration, @Nullable Plan plan) {
            this(migration, plan, null);
        }
    }

    /** Afterwards at least {@code percent} of the slices have the new layout as their authority. */
    record Cutover(String migration, double percent) implements Command {}

    /**
     * Hands every slice back.
     *
     * @param detach go on without the new store
     * @param oldStoreLostNothing the operator's statement, which a detach needs if the old store has restarted
     */
    record Rollback(
            String migration,
            boolean all,
            boolean closeNewTables,
            boolean cancelBlockers,
            boolean detach,
            boolean oldStoreLostNothing)
            implements Command {}

    record Approve(String migration) implements Command {}

    record Contract(String migration) implements Command {}

    /** After a move's contract: gives up on dropping the old layout, from a store that may be gone for good. */
    record LeaveOldStore(String migration) implements Command {}

    /** The shard, such as {@code main-3}, is now found at this URL. */
    record Readdress(String shard, String url) implements Command {}

    record RetireRouter(String router) implements Command {}

    /** Replaces the service of the same name, if there is one. */
    record DefineService(ServiceSpec service) implements Command {}

    record RemoveService(String service) implements Command {}

    /**
     * A new named token.
     *
     * @param hash that of a secret which the sender has made, and keeps
     * @param datasets if there are any, the token opens these alone, whatever its roles
     */
    record AddToken(
            String name,
            List<Role> roles,
            String hash,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> datasets)
            implements Command {
        public AddToken {
            datasets = Objects.requireNonNullElse(datasets, List.of());
        }

        public AddToken(String name, List<Role> roles, String hash) {
            this(name, roles, hash, List.of());
        }
    }

    /** The token's earlier secrets work for {@code grace} at most. */
    record RotateToken(String name, String hash, Duration grace) implements Command {}

    /** After a recovery: the token has been neither revoked nor rotated since the backup. */
    record ConfirmToken(String name) implements Command {}

    record RevokeToken(String name) implements Command {}

    /** For good. {@code key} is as {@link dev.switchback.protocol.access.CertificateKeys#nameOf} gives it. */
    record RevokeCertificate(String key) implements Command {}

    record AddFreeze(Freeze window) implements Command {}

    record LiftFreeze(String name) implements Command {}
}
