package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.TakenAlong;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;

/** A move's old tables between their last write and their drop, when views have their names. Runs move_withdrawn.sql. */
public record WithdrawnTables(DatasetShard datasetShard) {
    private static final String QUERIES = "move/move_withdrawn#";

    public void withdraw(Move move, LockAttempt attempt) {
        String isDue = template().with("layout", move.layout().id()).render(QUERIES + "is_due");
        datasetShard
                .installed()
                .ifPresent(installed -> datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
                    if (session.isTrue(isDue)) {
                        session.begin("").execute(datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt));
                        if (session.isTrue(isDue)) {
                            requireNoObstacle(session, move, installed.tables());
                            session.commit(withdrawing());
                        }
                    }
                }));
    }

    /** Names what an operator must do first, for which the tables need their names. */
    public void requireNoObstacle(Move move) {
        datasetShard.installed().filter(_ -> names().isEmpty()).ifPresent(installed -> {
            try (Session session = datasetShard.server().brief()) {
                requireNoObstacle(session, move, installed.tables());
            }
        });
    }

    private void requireNoObstacle(Session session, Move move, List<String> tables) {
        List<Blocker> obstacles = new ArrayList<>(session.query(
                template().render(QUERIES + "lacking_rights"),
                row -> Blocker.of(
                        "lacks_right",
                        "contract cannot rename the old tables in schema " + row.getString(1),
                        "run: " + row.getString(2))));
        if (!move.transplant().keepsOldDatabase()) {
            new TakenAlong(tables).inTheWay(session).ifPresent(obstacles::add);
            if (session.isTrue(template().render(QUERIES + "have_changed"))) {
                obstacles.add(Blocker.of(
                        "schema_changed",
                        "the old tables have a column that the move does not know, or another changed definition, so"
                                + " nothing was dropped",
                        "undo that change here, and make it in the new store once contract has ended"));
            }
            if (!move.transplant().takesWholeDatabase()) {
                obstacles.addAll(DumpAndPublicationRights.subscribersOf(session, tables));
            }
        }
        Refusals.throwIfAny(obstacles);
    }

    /** For a transaction that has locked them. */
    private String withdrawing() {
        return "\n" + template().render(QUERIES + "withdraw") + ";\n";
    }

    /** The same for a database that is kept closed, with the function that opens it again. */
    String withdrawingForGood() {
        SqlTemplate template = template().with("closed", datasetShard.names().closed());
        String restoring = template.with(
                        "standIns",
                        template.with(
                                        "moveName",
                                        Sql.literal(datasetShard.names().closed()))
                                .render(QUERIES + "stand_ins"))
                .render(QUERIES + "restore");
        return withdrawing()
                + template.with("restoring", Sql.literal(restoring)).render(QUERIES + "reopen") + ";\n";
    }

    /** Empty unless they are withdrawn. */
    public List<String> names() {
        try (Session session = datasetShard.server().brief()) {
            return session.texts(template().render(QUERIES + "names"));
        }
    }

    /** For a transaction that has locked them. */
    String restoring() {
        return template().render(QUERIES + "restore");
    }

    private SqlTemplate template() {
        SqlTemplate template = datasetShard.names().template();
        template = template.with("tables", template.render("move/move_readers#tables"))
                .with("mark", template.render(QUERIES + "mark"));
        return template.with("standIns", template.render(QUERIES + "stand_ins"));
    }
}
