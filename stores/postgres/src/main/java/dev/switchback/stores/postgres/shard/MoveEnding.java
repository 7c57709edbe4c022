package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.move.EndingCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.LateKey;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Ends a move on one server. It brings the statements that the move's design holds for its end up to date, so that they undo nothing that came since. */
public final class MoveEnding {
    private static final Pattern ADDS_RULE = Pattern.compile("ALTER TABLE (?:\"[^\"]*+\"|[^\\s\"])++ ADD CONSTRAINT ");
    private static final Pattern GIVES_SETTING = Pattern.compile("ALTER (?:TABLE|INDEX) |COMMENT ON ");

    private MoveEnding() {}

    /** Before it opens. The other store is gone by now, so only the disk can tell what it lacks. */
    static void takeOver(DatasetShard datasetShard, Moving moving) {
        EndingCode ending = new EndingCode(datasetShard.names());
        try (Session session = datasetShard.server().background()) {
            if (session.isTrue("SELECT " + ending.mayBeTorn())) {
                throw oldDisk("the shard was restored from the middle of a readmit or a catch-up, so it may hold a part"
                        + " of a transaction; restore an earlier or a later disk");
            }
            // Ahead of the rest, since one statement has no time for a large one.
            storeDeposits(session, datasetShard.names());
            if (!moving.isOld()
                    && !session.isTrue(datasetShard.names().template().render("move/move_fences#is_whole"))) {
                throw oldDisk(
                        "the shard no longer holds every record, so it was restored from before the end of its copy");
            }
            session.begin("").commit(ending.takeOver());
        }
    }

    /** Lands what is left of each large transaction, a part at a time. */
    public static void storeDeposits(Session session, Names names) {
        String function = names.code() + ".store_before_amending";
        // An earlier release's functions take no deposits.
        boolean more = session.isTrue("SELECT to_regproc(?) IS NOT NULL", function);
        while (more) {
            more = session.isTrue("SELECT " + function + "()");
        }
    }

    private static StoreException oldDisk(String message) {
        return new StoreException(StoreException.Kind.FAILED, "old_disk", message, null);
    }

    /** Makes it an ordinary shard of that layout, unless its state has changed since it was read. */
    public static void leave(
            DatasetShard datasetShard, Installed installed, Moving moving, Layout layout, LockAttempt attempt) {
        MoveSchema transplant = moving.transplant();
        String restore = !moving.isOld()
                ? transplant.atContract() + LateKey.comments(transplant)
                : new Skips(datasetShard.names()).atRemoval(transplant);
        CodeSwap code = new CodeSwap(datasetShard.names());
        SpentCode spent = new SpentCode(datasetShard.names());
        // Dropping the move's triggers waits for readers too.
        datasetShard.stepFrom(
                installed, transplant.withSequences(installed.tables()), DatasetShard.LockMode.EVERYONE, session -> {
                    session.execute(new EndingCode(datasetShard.names()).keepAddedValues());
                    String ending = of(session, datasetShard.names(), installed.tables(), restore);
                    Blueprint blueprint = datasetShard.blueprint(session, installed, layout, List.of());
                    code.prepare(session, blueprint);
                    datasetShard.commitSwap(
                            session,
                            installed.tables(),
                            transplant.sequenceNames(),
                            DatasetShard.LockMode.EVERYONE,
                            attempt,
                            ending
                                    + code.activate(blueprint)
                                    + spent.setAside(session)
                                    + DeferredDrops.dropSchemas(
                                            datasetShard.names().move())
                                    + code.seal());
                    spent.empty(session);
                });
    }

    /** For a transaction that goes on to lock the tables, while the move's functions are still in place. */
    public static String of(Session session, Names names, List<String> tables, String planned) {
        if (!Facts.areKept(session, names)) {
            return planned;
        }
        // It keeps out a change of the triggers, and no writer.
        tables.stream()
                .filter(session::hasRelation)
                .forEach(table -> session.execute("LOCK TABLE " + table + " IN SHARE UPDATE EXCLUSIVE MODE"));
        String statements = TriggerGuard.withoutRestoring(planned);
        for (FactKey dropped : session.records(names.template().render("shard/changes#dropped_rules"), FactKey.class)) {
            statements = statementsAbout(dropped)
                    .matcher(statements)
                    .replaceAll(about ->
                            about.group("adds") != null ? "" : Matcher.quoteReplacement(ifItStillFits(about.group())));
        }
        return sparingLostPartitions(statements) + "\n"
                + Sql.lines(
                        session.texts(names.template().render("shard/changes#late_settings")),
                        MoveEnding::ifItStillFits)
                + "\n"
                + Sql.lines(
                        session.texts(names.template().render("shard/changes#at_the_end")),
                        MoveEnding::unlessItMustDrop)
                + "\n";
    }

    /** A partition may have been dropped or renamed since the design was made, and its indexes and rules with it. */
    private static String sparingLostPartitions(String script) {
        return Sql.lines(SqlText.statements(script), lexemes -> {
            String statement = script.substring(
                            lexemes.getFirst().start(), lexemes.getLast().end()) + ";";
            if (ADDS_RULE.matcher(statement).lookingAt()) {
                return statement.replaceFirst("ALTER TABLE", "ALTER TABLE IF EXISTS");
            }
            return GIVES_SETTING.matcher(statement).lookingAt() ? ifItStillFits(statement) : statement;
        });
    }

    /** For a statement about an index or a constraint that may have been dropped since, or made anew. */
    private static String ifItStillFits(String statement) {
        return "DO "
                + Sql.literal(new SqlTemplate().with("statement", statement).render("shard/changes#if_it_still_fits"))
                + ";";
    }

    /** A constraint trigger is replaced by dropping it. One that keeps its guard fires as it always did. */
    private static String unlessItMustDrop(String statements) {
        return statements.startsWith("DROP") ? DeferredDrops.ifAllowed(statements) : statements;
    }

    private static Pattern statementsAbout(FactKey rule) {
        String name = "\"?" + Pattern.quote(rule.name().replace("\"", "\"\"")) + "\"?";
        String table = Pattern.quote(rule.holder());
        return Pattern.compile(
                "(?m)^(?:(?:(?<adds>ALTER TABLE %1$s ADD CONSTRAINT %2$s)|COMMENT ON CONSTRAINT %2$s on %1$s|(?:COMMENT ON|ALTER) INDEX \\S+\\.%2$s)%3$s|ALTER TABLE %1$s (?:CLUSTER ON|REPLICA IDENTITY USING INDEX) %2$s;)"
                        .formatted(table, name, LateRule.TO_ITS_END));
    }
}
