package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows that may hold the number of a relation which gives up its name, as a list of audited tables does. A swap updates them in its
 * own transaction.
 *
 * @param isAdopted our triggers fire for the update, and they are whole only at the end of a swap
 * @param isLarge to scan it keeps the swap's lock for a noticeable time
 * @param holds whether any row does
 * @param grant what our role needs before it can update them, if anything
 */
record StoredNumbers(
        String relation,
        List<String> holders,
        boolean isAdopted,
        boolean isLarge,
        String holds,
        String update,
        @Nullable String grant) {
    private static final String CODE = "not_carried";
    private static final String STAYS = "its numbers may go stale";

    private record Hidden(String holder, String mend) {}

    static List<StoredNumbers> of(Session session, List<String> relations) {
        return session.records(template().render("shard/swap_dependents#stored_numbers"), StoredNumbers.class, (Object)
                relations.toArray(String[]::new));
    }

    /** It reads the catalog, and the rows of those tables that we may not update. */
    static List<Blocker> beyondReach(Session session, List<String> relations) {
        List<Blocker> blockers = new ArrayList<>();
        session.records(template().render("shard/swap_dependents#hidden_numbers"), Hidden.class)
                .forEach(hidden -> blockers.add(Blocker.of(
                        CODE,
                        hidden.holder() + " has a regclass that Switchback's role cannot read in every row,"
                                + " so it could not be pointed at the other table",
                        hidden.mend() + orDeclare(List.of(hidden.holder())))));
        of(session, relations).stream()
                .filter(each -> each.grant != null && session.isTrue("SELECT " + each.holds))
                .forEach(each ->
                        blockers.add(Blocker.of(CODE, each.stranded(), "run " + each.grant + orDeclare(each.holders))));
        return blockers;
    }

    /** Writes the numbers as they are, and takes that back, since a trigger may refuse. */
    void requireWritable(Session session) {
        if (isAdopted || isLarge) {
            return;
        }
        try {
            session.execute("SAVEPOINT numbers; DO " + Sql.literal("BEGIN " + ifHeld() + " END")
                    + "; ROLLBACK TO numbers; RELEASE numbers");
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED
                    ? ProblemException.refused(CODE, stranded() + ": " + e.getMessage(), wayOn())
                    : e;
        }
    }

    /** For when the tables have traded places. A closed layout is tried again last, when the other's update has been mirrored there. */
    static String follow(List<StoredNumbers> all) {
        return Sql.lines(all, each -> each.follow(each.isAdopted)) + "\n"
                + Sql.lines(all.stream().filter(StoredNumbers::isAdopted).toList(), each -> each.follow(false));
    }

    private String follow(boolean mayBeClosed) {
        String body = new SqlTemplate()
                .with("mayBeClosed", mayBeClosed)
                .with("update", ifHeld())
                .with("stranded", Sql.literal(stranded()))
                .with("wayOn", Sql.literal(wayOn()))
                .render("shard/swap_dependents#follow");
        return "DO " + Sql.literal(body) + ";";
    }

    private String ifHeld() {
        return "IF " + holds + " THEN EXECUTE " + Sql.literal(update) + "; END IF;";
    }

    private String stranded() {
        return String.join(", ", holders) + " holds the number of " + relation
                + ", and cannot be pointed at the other table";
    }

    private String wayOn() {
        return "let Switchback's role update it" + orDeclare(holders);
    }

    static String orDeclare(List<String> holders) {
        return " or, if nothing looks those rows up by it, declare so: "
                + Sql.join(" ", holders, holder -> new Declaration("TABLE " + holder, STAYS).statement());
    }

    private static SqlTemplate template() {
        SqlTemplate scope = Replacement.SCOPE.with("stays", Sql.literal("switchback: " + STAYS));
        return scope.with("columns", scope.render("shard/swap_dependents#number_columns"));
    }
}
