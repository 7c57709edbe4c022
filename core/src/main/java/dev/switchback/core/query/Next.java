package dev.switchback.core.query;

import dev.switchback.core.state.Ending;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A command that leads on, with the words that give it.
 *
 * @param command null if it needs a file of the operator's
 * @param leadsBack it goes back or does without a store, and so is of use while a shard is down
 */
public record Next(String words, @Nullable Command command, boolean leadsBack) {
    public static final Next START = new Next("start FILE", null, false);

    public static Next resume(String name) {
        return new Next("resume " + name, new Command.Resume(name), false);
    }

    public static Next acceptDisks(String name) {
        return new Next("resume --accept-disks " + name, new Command.AcceptDisks(name), false);
    }

    public static Next verify(String name) {
        return new Next("verify " + name, new Command.Verify(name), false);
    }

    public static Next repair(String name) {
        return new Next("repair " + name, new Command.Repair(name, MigrationOrders.RepairSource.AUTHORITY), false);
    }

    public static Next repair(String name, MigrationOrders.RepairSource from) {
        return new Next(
                "repair --from " + from.name().toLowerCase(Locale.ROOT) + " " + name,
                new Command.Repair(name, from),
                false);
    }

    public static Next amend(String name) {
        return new Next("amend " + name, new Command.Amend(name, null), false);
    }

    public static Next cutover(String name) {
        return new Next("cutover " + name, new Command.Cutover(name, 100), false);
    }

    public static Next approve(String name) {
        return new Next("approve " + name, new Command.Approve(name), false);
    }

    public static Next contract(String name) {
        return new Next("contract " + name, new Command.Contract(name), false);
    }

    public static Next detach(String name) {
        return new Next(
                "rollback --detach " + name, new Command.Rollback(name, false, false, false, true, false), true);
    }

    public static Next detachWithStatement(String name) {
        return new Next(
                "rollback --detach --old-store-lost-nothing " + name,
                new Command.Rollback(name, false, false, false, true, true),
                true);
    }

    public static Next removeWithoutStore(String name) {
        return new Next(
                "rollback --all --detach " + name, new Command.Rollback(name, true, false, false, true, false), true);
    }

    public static Next leaveOldStore(String name) {
        return new Next("contract --leave-old-store " + name, new Command.LeaveOldStore(name), true);
    }

    public static Next releaseIndex(String name, boolean detach) {
        return new Next(
                "release --index " + (detach ? "--detach " : "") + name,
                new Command.ReleaseIndex(name, detach),
                detach);
    }

    /** As the operator would type it. */
    @Override
    public String toString() {
        return "switchback " + words;
    }

    /** The command that does without the store that is being cleared. */
    public static Next commandToStopClearing(Ending ending) {
        boolean contracted = ending.leftovers() != null && ending.leftovers().contracted();
        return contracted ? leaveOldStore(ending.migration()) : removeWithoutStore(ending.migration());
    }
}
