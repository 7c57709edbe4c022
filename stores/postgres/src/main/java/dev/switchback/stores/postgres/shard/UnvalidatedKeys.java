package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The foreign keys that a step has added as NOT VALID, so that it need not scan under its lock. They guard writes meanwhile. */
record UnvalidatedKeys(DatasetShard datasetShard) {
    private static final Logger LOG = LoggerFactory.getLogger(UnvalidatedKeys.class);

    /** Statements for the swap's transaction. */
    static String remember(Names names, TableSwap swap) {
        return Sql.lines(
                        swap.foreignKeys().stream().filter(SwappedKey::valid).toList(),
                        key -> names.template()
                                .with("table", Sql.literal(key.table()))
                                .with("name", Sql.literal(key.name()))
                                .with("standIns", Sql.textArray(key.standIns()))
                                .with("takeOver", Sql.literal(key.standIns().isEmpty() ? "" : key.takeOver()))
                                .render("shard/swap_keys#remember"))
                + "\n"
                + names.template()
                        .with("replaced", Sql.textArray(List.of(Replacement.oldTables(swap.replacements()))))
                        .render("shard/replace#remember_statistics");
    }

    /** The statement for a table that is renamed after its swap. */
    static String follow(Names names, String was, String now) {
        return "UPDATE %s SET relation = %s WHERE relation = %s;"
                .formatted(list(names), Sql.literal(now), Sql.literal(was));
    }

    /** For their tables and names. */
    static String query(Session session, Names names) {
        return exist(session, names) ? "SELECT relation, name FROM " + list(names) : "SELECT '', ''";
    }

    static boolean exist(Session session, Names names) {
        return session.hasRelation(list(names)) && session.isTrue("SELECT EXISTS (TABLE " + list(names) + ")");
    }

    /** Also fills the statistics that were made anew. It scans, but holds up no reader or writer. */
    void validate(Installed installed) {
        Names names = datasetShard.names();
        try (Session session = datasetShard.server().background()) {
            if (!exist(session, names)) {
                return;
            }
            for (String validate : session.texts(names.template().render("shard/replace#unvalidated"))) {
                try {
                    session.execute(names.template().render("shard/swap#validating") + validate);
                } catch (StoreException e) {
                    if (e.kind() != StoreException.Kind.REJECTED) {
                        throw e;
                    }
                    LOG.warn(
                            "{} failed, so rows had got past the old key too; it guards new writes: {}",
                            validate,
                            e.getMessage());
                }
            }
            // A swap that has come since has made the keys anew.
            if (datasetShard.beginFrom(installed, session)) {
                session.commit("DELETE FROM " + list(names) + ";");
            }
        }
    }

    /** For a swap, which would wait for the scan and then undo its work. */
    void interrupt(Session session) {
        session.texts(datasetShard.names().template().render("shard/swap#interrupt_validation"));
    }

    private static String list(Names names) {
        return names.state() + ".unvalidated";
    }
}
