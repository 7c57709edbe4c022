package dev.switchback.lab.scenarios;

import static dev.switchback.lab.scenarios.WireSession.FLUSH;
import static dev.switchback.lab.scenarios.WireSession.SYNC;
import static dev.switchback.lab.scenarios.WireSession.bind;
import static dev.switchback.lab.scenarios.WireSession.copy;
import static dev.switchback.lab.scenarios.WireSession.execute;
import static dev.switchback.lab.scenarios.WireSession.parse;
import static dev.switchback.lab.scenarios.WireSession.query;
import static dev.switchback.lab.scenarios.WireSession.run;

import dev.switchback.lab.scenarios.WireSession.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The ways in which a client can begin and end a transaction. No two write the same row. */
final class TransactionForms {
    static final String INNER_COMMIT = "CALL with a commit";
    static final String BLOCKLESS_DDL = "DDL that takes no block";

    private static final String COPY = "COPY notes (id) FROM STDIN";
    private static final String FAIL = "SELECT 1/0";

    record Form(String name, List<Step> steps) {}

    private final List<Form> forms = new ArrayList<>();
    private int lastId;

    private TransactionForms(int after) {
        lastId = after;
    }

    /** Their ids are among the hundred after that one. */
    static List<Form> after(int id) {
        TransactionForms all = new TransactionForms(id);
        all.addSimple();
        all.addExtended();
        all.addUnusual();
        return all.forms;
    }

    private void addSimple() {
        simple("autocommit", insert());
        simple("a block", "BEGIN", insert(), "COMMIT");
        simple("a rollback", "START TRANSACTION", insert(), "ROLLBACK");
        simple("several statements", all(insert(), "SELECT 1", insert()));
        simple("several, of which one fails", all(insert(), FAIL, insert()));
        simple("blocks in one string", all("BEGIN", insert(), "COMMIT", "BEGIN", insert(), "END", insert()));
        simple("a string that fails before its COMMIT", all("BEGIN", insert(), FAIL, "COMMIT"), "COMMIT");
        simple("a string that leaves a block open", all(insert(), "BEGIN", insert()), "/* a /* b */ ; */ commit work;");
        simple(
                "COMMIT in quotes",
                "INSERT INTO notes VALUES (%d, $a$; COMMIT; $a$ || E'\\'; COMMIT;' || '''; END') -- ; COMMIT"
                        .formatted(nextId()));
        simple(
                "BEGIN ATOMIC",
                "CREATE FUNCTION f%d() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END; SELECT f%<d()"
                        .formatted(nextId()));
        simple(
                "an isolation level",
                "BEGIN ISOLATION LEVEL SERIALIZABLE",
                "SHOW transaction_isolation",
                insert(),
                "COMMIT");
        simple(
                "SET TRANSACTION and LOCK",
                "BEGIN",
                "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
                "LOCK notes",
                insert(),
                "COMMIT");
        simple(
                "savepoints",
                "BEGIN",
                "SAVEPOINT a",
                insert(),
                "ROLLBACK TO a",
                insert(),
                "SAVEPOINT b",
                FAIL,
                "ROLLBACK TO b",
                "COMMIT");
        simple("a write that a savepoint undoes", "BEGIN", "SAVEPOINT a", insert(), "ROLLBACK TO a", "COMMIT");
        simple("SET CONSTRAINTS", "BEGIN", insert(), "SET CONSTRAINTS ALL IMMEDIATE", insert(), "COMMIT");
        simple("RESET ALL in a block", "BEGIN", insert(), "RESET ALL", insert(), "COMMIT");
        simple(
                "RESET ALL after ROLLBACK TO",
                "BEGIN",
                insert(),
                "SAVEPOINT a",
                FAIL,
                "ROLLBACK TO a; RESET ALL",
                insert(),
                "COMMIT");
        String twins = "INSERT INTO notes VALUES (%d, NULL, 7), (%d, NULL, 7)".formatted(nextId(), nextId());
        simple("a deferred failure", twins, "BEGIN", twins, "COMMIT");
    }

    private void addExtended() {
        add("an extended autocommit", synced(insert()));
        add("an extended failure", synced(insert(), FAIL, insert()));
        add("an extended block", synced("BEGIN"), synced(insert()), synced("COMMIT"));
        add("blocks in one pipeline", synced("BEGIN", insert(), "COMMIT", "BEGIN", insert(), "COMMIT", insert()));
        add(
                "a pipeline that fails before its COMMIT",
                synced("BEGIN", insert(), FAIL, "COMMIT"),
                ready(query("ROLLBACK")));
        add("three Syncs at once", new Step((run(insert()) + SYNC).repeat(2) + run(insert()) + SYNC, 'Z', 3));
        add("the unnamed statement across a Sync", ready(parse(insert()) + SYNC), ready(bind() + execute(0) + SYNC));
        add(
                "Flush, and a suspended portal",
                new Step(parse("SELECT generate_series(1, 3)") + bind() + execute(2) + FLUSH, 's', 1),
                ready(execute(0) + SYNC));
    }

    private void addUnusual() {
        add("COPY", new Step(query(COPY), 'G', 1), ready(copy("" + nextId())));
        add("extended COPY", new Step(run(COPY) + SYNC, 'G', 1), ready(copy("" + nextId()) + SYNC));
        add("COPY that fails", new Step(query(COPY), 'G', 1), ready(copy("x")));
        simple("COPY TO", "COPY (SELECT 1) TO STDOUT");
        simple("CALL and DO", "CALL at_once(" + nextId() + ")", "DO $$ BEGIN " + insert() + "; END $$");
        simple("statements that take no block", "VACUUM notes", "CLUSTER", "DISCARD ALL", "", insert());
        simple(BLOCKLESS_DDL, "CREATE INDEX CONCURRENTLY i" + nextId() + " ON own (id)");
        simple("SET", "SET timezone = 'Asia/Tokyo'", "SHOW timezone");
        simple(INNER_COMMIT, "CALL in_steps(%d, %d)".formatted(nextId(), nextId()));
        simple("a write with NOTIFY", all(insert(), "NOTIFY x"));
        simple("a write with a temporary table", all("CREATE TEMP TABLE x ON COMMIT DROP AS SELECT 1", insert()));
        simple(
                "a write to another table too",
                all(insert(), "INSERT INTO own VALUES (" + lastId + ")"),
                "SELECT count(*) FROM own WHERE id = " + lastId);
        simple("COMMIT AND CHAIN", "BEGIN", insert(), "COMMIT AND CHAIN", "ROLLBACK");
    }

    private int nextId() {
        return ++lastId;
    }

    private String insert() {
        return "INSERT INTO notes VALUES (" + nextId() + ")";
    }

    private void simple(String name, String... queries) {
        add(name, Stream.of(queries).map(sql -> ready(query(sql))).toArray(Step[]::new));
    }

    private void add(String name, Step... steps) {
        forms.add(new Form(name, List.of(steps)));
    }

    private static String all(String... statements) {
        return String.join("; ", statements);
    }

    private static Step synced(String... statements) {
        return ready(Stream.of(statements).map(WireSession::run).collect(Collectors.joining()) + SYNC);
    }

    private static Step ready(String messages) {
        return new Step(messages, 'Z', 1);
    }
}
