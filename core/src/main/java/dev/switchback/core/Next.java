package dev.switchback.core;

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
record Next(String words, @Nullable Command command, boolean leadsBack) {
    static final Next START = new Next("start FILE", null, false);

    static Next resume(String name) {
        return new Next("resume " + name, new Command.Resume(name), false);
    }

    static Next verify(String name) {
        return new Next("verify " + name, new Command.Verify(name), false);
    }

    static Next repair(String name) {
        return new Next("repair " + name, new Command.Repair(name, MigrationOrders.RepairSource.AUTHORITY), false);
    }

    static Next repair(String name, MigrationOrders.RepairSource from) {
        return new Next(
                "repair --from " + from.name().toLowerCase(Locale.ROOT) + " " + name,
                new Command.Repair(name, from),
                false);
    }

    static Next amend(String name) {
        return new Next("amend " + name, new Command.Amend(name, null), false);
    }

    static Next cutover(String name) {
        return new Next("cutover " + name, new Command.Cutover(name, 100), false);
    }

    static Next approve(String name) {
        return new Next("approve " + name, new Command.Approve(name), false);
    }

    static Next contract(String name) {
        return new Next("contract " + name, new Command.Contract(name), false);
    }

    static Next detach(String name) {
        return new Next(
                "rollback --detach " + name, new Command.Rollback(name, false, false, false, true, false), true);
    }

    static Next detachWithStatement(String name) {
        return new Next(
                "rollback --detach --old-store-lost-nothing " + name,
                new Command.Rollback(name, false, false, false, true, true),
                true);
    }

    static Next removeWithoutStore(String name) {
        return new Next(
                "rollback --all --detach " + name, new Command.Rollback(name, true, false, false, true, false), true);
    }

    static Next leaveOldStore(String name) {
        return new Next("contract --leave-old-store " + name, new Command.LeaveOldStore(name), true);
    }

    static Next releaseIndex(String name, boolean detach) {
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
}
