package dev.switchback.stores.postgres.move.copy;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Loads;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.OpenLoads;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fills in move_loads.sql. */
public record PostgresLoads(DatasetShard datasetShard, int link) implements Loads {

    @Override
    public void requireNoneOpen() {
        inTurn(datasetShard.server()::brief, session -> {
            OpenLoads.requireNone(session, datasetShard.names());
            return true;
        });
    }

    /** At a rollback all of a server's links ask at once, and each further session would have to plan these first. */
    private <T> T inTurn(Supplier<Session> sessions, Function<Session, T> question) {
        return datasetShard.server().routineSteps().inTurn(() -> {
            try (Session session = sessions.get()) {
                return question.apply(session);
            }
        });
    }

    @Override
    public Optional<Uncarried> uncarried() {
        return first(template().fill("SELECT mark, after FROM (${uncarried}) u WHERE link = ?"), link);
    }

    @Override
    public void noteSeen() {
        inTurn(
                datasetShard.server()::background,
                session -> areWatched(session)
                        ? session.texts(template().render("move/move_loads#note_seen"), link)
                        : List.of());
    }

    @Override
    public Optional<Uncarried> seenAfter(Epoch epoch) {
        return first(template().render("move/move_loads#owed"), link, epoch.value());
    }

    private Optional<Uncarried> first(String query, Object... parameters) {
        return inTurn(
                datasetShard.server()::background,
                session -> areWatched(session)
                        ? session.records(query, Uncarried.class, parameters).stream()
                                .findAny()
                        : Optional.empty());
    }

    /** The tables that may hold the only copy of a load. */
    public static List<String> onlyHere(Session session, Names names) {
        String query = areWatched(session, names) ? "only_here" : "all_if_it_was_serving";
        return session.texts(MoveCode.withLoads(names.template()).render("move/move_loads#" + query));
    }

    /** For a new store that is about to be closed, and may still have the functions of a release that watched for no load. */
    public void noteServing() {
        try (Session session = datasetShard.server().brief()) {
            session.execute(template().render("move/move_loads#note_serving"));
        }
    }

    /** The same for an old store at contract. */
    public static List<String> sinceTheVerdict(Session session, Names names) {
        return areWatched(session, names)
                ? session.texts(names.template().render("move/move_loads#since_the_round"))
                : List.of();
    }

    /** An old store is told no verdict, so its marks are renewed as each round begins. */
    public static void renewMarksOfOldStore(Session session, Names names) {
        if (session.hasRelation(names.code() + ".loads_saved")) {
            session.execute(
                    MoveCode.withLoads(names.template()).render("move/move_loads#as_an_old_stores_round_begins"));
        }
    }

    @Override
    public void askForReadmit() {
        try (Session session = datasetShard.server().background()) {
            session.execute(template().render("move/move_loads#ask_for_readmit"));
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

    private boolean areWatched(Session session) {
        return areWatched(session, datasetShard.names());
    }

    /** Not under the functions of 0.5. */
    private static boolean areWatched(Session session, Names names) {
        return session.hasRelation(names.code() + ".loads_seen");
    }

    private SqlTemplate template() {
        return MoveCode.withLoads(datasetShard.names().template());
    }
}
