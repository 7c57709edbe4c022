package dev.switchback.lab.job;

import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.load.Load;

/** A migration of Quillmark's employees, under load on the routers' record API. */
public final class Job extends Steps {
    /** The split's name. */
    public static final String MIGRATION = "split-pay-history";

    private final Load load;

    private Job(Rig rig, Operator operator, Load load, String plan) {
        super(rig, operator, load, plan);
        this.load = load;
    }

    /** Adopts the dataset, for the split. The load is paused until {@link #warmUp} or {@link Load#setRate}. */
    public static Job adopt(Rig rig) {
        if (isWide(rig)) {
            return adopt(rig, Resources.lab("wide-split.yaml"), LayoutStores.wide(rig.fleet()));
        }
        return adopt(rig, Resources.example("quillmark/" + MIGRATION + ".yaml"), LayoutStores.one(rig.fleet()));
    }

    /** Like {@link #adopt(Rig)}, for a move of the table as it is. */
    public static Job adoptToMove(Rig rig, String store) {
        // The last release allows direct SQL unasked, and knows no such key.
        return adoptToMove(rig, store, rig.runsThisBuild() ? "direct_sql: allow\n" : "");
    }

    /** Like {@link #adoptToMove(Rig, String)}, where all SQL goes through the port. */
    public static Job adoptToMoveWithoutDirectSql(Rig rig, String store) {
        return adoptToMove(rig, store, "");
    }

    private static Job adoptToMove(Rig rig, String store, String directSql) {
        String plan = "migration: move-employees\ndataset: employees\nreversible_for: 14d\n" + directSql
                + "to: {store: " + store + "}\n";
        return adopt(
                rig,
                plan,
                LayoutStores.movingTo(rig.fleet(), store, rig.employees().shape()));
    }

    private static Job adopt(Rig rig, String plan, LayoutStores stores) {
        return new Job(rig, adoptEmployees(rig), Load.start(rig.fleet(), rig.employees(), 0, stores), plan);
    }

    static Operator adoptEmployees(Rig rig) {
        Operator operator = rig.operator();
        String dataset = isWide(rig) ? Resources.lab("wide-dataset.yaml") : Resources.example("quillmark/dataset.yaml");
        operator.run("adopt", rig.file("dataset.yaml", dataset), "--wait");
        return operator;
    }

    private static boolean isWide(Rig rig) {
        return rig.employees().shape() == Employees.Shape.WIDE;
    }

    @Override
    public Load load() {
        return load;
    }
}
