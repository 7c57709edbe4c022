package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.Loads;
import dev.switchback.stores.postgres.codegen.capture.UntriggeredWrites;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.OpenLoads;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Fills in move_loads.sql. */
public record PostgresLoads(DatasetShard datasetShard, int link) implements Loads {

    @Override
    public void requireNoneOpen() {
        try (Session session = datasetShard.server().brief()) {
            OpenLoads.requireNone(session, datasetShard.names());
        }
    }

    @Override
    public Optional<Uncarried> uncarried() {
        try (Session session = datasetShard.server().background()) {
            return areWatched(session)
                    ? session
                            .records(
                                    template().fill("SELECT mark, after FROM (${uncarried}) u WHERE link = ?"),
                                    Uncarried.class,
                                    link)
                            .stream()
                            .findAny()
                    : Optional.empty();
        }
    }

    @Override
    public void noteCarried(Uncarried loads, @Nullable List<String> upto) {
        try (Session session = datasetShard.server().background()) {
            session.texts(template().render("move/move_loads#note"), Parcels.parameters(link, loads.mark(), upto));
        }
        if (upto == null) {
            forgetOnceCarried();
        }
    }

    /** Once no link of this store has any left. */
    void forgetOnceCarried() {
        try (Session session = datasetShard.server().background()) {
            if (areWatched(session)) {
                session.execute(template().render("move/move_loads#forget_once_carried"));
            }
        }
    }

    /** For any link of the store. What an upgrade only presumes does not count. */
    public static boolean areKnownToBeUncarried(Session session, Names names) {
        return session.hasRelation(names.code() + ".loads_presumed")
                && session.isTrue(template(names).render("move/move_loads#known_to_be_uncarried"));
    }

    /** Not under the functions of 0.5. */
    private boolean areWatched(Session session) {
        return session.hasRelation(datasetShard.names().code() + ".loads_carried");
    }

    private SqlTemplate template() {
        return template(datasetShard.names());
    }

    private static SqlTemplate template(Names names) {
        SqlTemplate marks = UntriggeredWrites.withSides(names.template());
        return marks.with("uncarried", marks.render("move/move_loads#uncarried"));
    }
}
