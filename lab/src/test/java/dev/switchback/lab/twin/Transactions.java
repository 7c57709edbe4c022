package dev.switchback.lab.twin;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Draws an application's transactions. Each line below is a statement, or a few that belong together. {@code #a} and {@code #b} stand
 * for owners, and {@code #m} and {@code #n} for items. No result depends on the order in which rows are stored.
 */
public final class Transactions {
    private static final String ON_RECORDS = """
            INSERT INTO owner (id, handle, tenant) VALUES (#a, 'h#b', #a % 2) «¦ON CONFLICT (id) DO NOTHING» RETURNING owner::text
            INSERT INTO owner (id, tenant) VALUES (#a, #a % 2) ON CONFLICT (id) DO UPDATE SET score = owner.score + 1 RETURNING owner::text
            INSERT INTO owner (id, tenant) SELECT g, g % 2 FROM generate_series(0, #a) g ON CONFLICT (id) DO NOTHING
            UPDATE owner SET «handle = 'h#b'¦handle = NULL¦boss = #b¦score = score - #n¦tenant = 1 - tenant» WHERE id = #a RETURNING owner::text
            UPDATE owner SET score = (score + 1) % 50 WHERE id <= #a
            UPDATE owner SET id = #b WHERE id = #a
            UPDATE owner SET handle = 'spare' WHERE handle = 'h#a' ;; UPDATE owner SET handle = 'h#a' WHERE handle = 'h#b' ;; UPDATE owner SET handle = 'h#b' WHERE handle = 'spare'
            DELETE FROM owner WHERE id = #a RETURNING owner::text
            DELETE FROM owner WHERE id = #a ;; INSERT INTO owner (id, handle) VALUES (#a, 'h#b')
            INSERT INTO item (owner_id, n, quantity) VALUES (#a, #n, #b) «¦ON CONFLICT DO NOTHING»
            INSERT INTO item (owner_id, n, quantity) SELECT id, #n, #b FROM owner WHERE id <= #a ON CONFLICT (owner_id, n) DO UPDATE SET quantity = item.quantity + 1
            UPDATE item SET «n = #m¦owner_id = #b¦stage = 'held'¦stage = 'done'» WHERE (owner_id, n) = (#a, #n) RETURNING item::text
            DELETE FROM item WHERE owner_id = #a «¦AND n = #n»
            WITH gone AS (DELETE FROM item WHERE (owner_id, n) = (#a, #n) RETURNING *) INSERT INTO item (owner_id, n, quantity) SELECT owner_id, #m, quantity FROM gone
            MERGE INTO item USING (SELECT #a AS id) s ON (owner_id, n) = (id, #n) WHEN MATCHED AND quantity > 3 THEN DELETE WHEN MATCHED THEN UPDATE SET quantity = quantity + 1 WHEN NOT MATCHED THEN INSERT (owner_id, n, quantity) VALUES (id, #n, 0)
            DO $$ BEGIN UPDATE item SET quantity = quantity + 1 WHERE owner_id = #a; INSERT INTO owner (id) VALUES (#b); EXCEPTION WHEN unique_violation THEN NULL; END $$
            SELECT id, count(n), max(stage) FROM owner LEFT JOIN item ON owner_id = id GROUP BY id
            SELECT owner::text FROM owner WHERE id <= #a FOR «UPDATE¦SHARE¦KEY SHARE¦UPDATE SKIP LOCKED»
            SELECT current_user, coalesce(current_setting('app.tenant', true), ''), timestamptz '2020-02-02 00:00Z'::text, current_setting('search_path')
            «SET «¦LOCAL» app.tenant = '«0¦1»'¦SELECT set_config('app.tenant', '«0¦1»', «true¦false»)»
            «SET «¦LOCAL» «TIME ZONE '«Asia/Tokyo¦UTC»'¦search_path = pg_catalog, public»¦RESET app.tenant»
            «SET «¦LOCAL» ROLE twin_clerk¦RESET ROLE¦RESET ROLE»
            SET CONSTRAINTS ALL «IMMEDIATE¦DEFERRED»
            PREPARE p#n (int) AS «UPDATE item SET quantity = quantity + 1 WHERE owner_id = $1 RETURNING stage¦SELECT handle FROM owner WHERE id >= $1»
            «EXECUTE p#n (#a)¦EXECUTE p#n (#a)¦EXECUTE p#n (#a)¦DEALLOCATE p#n»
            """;

    private static final String ON_OTHERS = """
            INSERT INTO claim SELECT #b, owner_id, n, «owner_id¦owner_id¦#b¦NULL::int» FROM item WHERE (owner_id, n) >= (#a, #n) ORDER BY 2, 3 LIMIT 1 ON CONFLICT DO NOTHING
            DELETE FROM claim WHERE id «= #a¦< #a»
            INSERT INTO remark SELECT #a, «E'é "\\\\, (#n)'¦NULL¦''», '{"k":  #n, "k": 0}' FROM generate_series(0, #m)
            UPDATE remark SET body = '#n' WHERE owner_id = #a
            DELETE FROM remark WHERE «owner_id = #a¦owner_id IS NULL OR owner_id < #a¦ctid = (SELECT ctid FROM remark r ORDER BY r::text COLLATE "C" LIMIT 1)»
            INSERT INTO ticket (owner_id, score) VALUES (#a, #n) RETURNING id::text
            SELECT nextval('ticket_id_seq') ;; INSERT INTO ticket (score) VALUES (#n) ;; UPDATE ticket SET score = #a WHERE id = «lastval()¦currval('ticket_id_seq')»
            SELECT setval('ticket_id_seq', coalesce(max(id), 0) + 1 + #a, «true¦false») FROM ticket
            DELETE FROM ticket WHERE id % 3 = #n
            UPDATE handles SET handle = 'h#b' WHERE id = #a
            «DELETE FROM audit¦DELETE FROM audit¦TRUNCATE «audit¦remark¦claim¦ticket¦ticket RESTART IDENTITY»»
            """;

    private static final String MIGRATION =
            "«ALTER TABLE «owner¦item» ADD added_#number «text¦int DEFAULT 7¦boolean NOT NULL DEFAULT false»"
                    + "¦CREATE INDEX added_#number ON «owner (tenant)¦item (stage)»"
                    + "¦ALTER TABLE owner ADD CONSTRAINT added_#number CHECK (tenant < 5)»";

    private final Dice dice;
    private final List<String> lines;
    private int migrations;

    private Transactions(Dice dice, String lines) {
        this.dice = dice;
        this.lines = lines.lines().toList();
    }

    public static Transactions onRecords(Dice dice) {
        return new Transactions(dice, ON_RECORDS);
    }

    public static Transactions onWhole(Dice dice) {
        return new Transactions(dice, ON_RECORDS + ON_OTHERS + ON_OTHERS);
    }

    public List<String> next() {
        List<String> lone = statements();
        return lone.size() == 1 && dice.below(2) == 0 ? lone : block();
    }

    public List<String> block() {
        List<String> block = new ArrayList<>();
        block.add(dice.choose("BEGIN«¦¦¦¦ ISOLATION LEVEL «REPEATABLE READ¦SERIALIZABLE»»"));
        for (int left = dice.below(4); left >= 0; left--) {
            boolean inSavepoint = dice.below(4) == 0;
            block.addAll(inSavepoint ? List.of("SAVEPOINT s") : List.of());
            block.addAll(statements());
            block.addAll(inSavepoint ? List.of(dice.choose("«RELEASE¦ROLLBACK TO» s")) : List.of());
        }
        block.add(dice.below(10) == 0 ? "ROLLBACK" : "COMMIT");
        return block;
    }

    /** A change of the schema that {@code amend} carries. */
    public List<String> migration() {
        return List.of(dice.choose(MIGRATION.replace("#number", "" + ++migrations)));
    }

    private List<String> statements() {
        String line = dice.choose(dice.oneOf(lines))
                .replace("#a", "" + dice.below(8))
                .replace("#b", "" + dice.below(8))
                .replace("#m", "" + dice.below(3))
                .replace("#n", "" + dice.below(3));
        return Stream.of(line.split(";;", -1)).map(String::strip).toList();
    }
}
