package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Blocker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Verification across two stores while the records change. */
class MoveVerificationIT extends MoveScenario {
    private static final long CHANGED = ANN;
    private static final long MISSING = ANN + 2;
    private static final long EXTRA = ANN + 4;

    @ParameterizedTest
    @EnumSource
    void findsAChangedAMissingAndAnExtraRowOfTheMirrorAndNothingElse(Side mirror) {
        sql.run(insert(CHANGED, history("1.10")));
        records.put(MISSING, employee(history("1.10"))).expect(201);
        startLoad();
        startWithAuthority(mirror.opposite());
        for (int round = 0; round < 3; round++) {
            letWritesThrough();
            run("verify");
        }

        // One transaction, so that no other write meets a disabled trigger.
        session(mirror)
                .run(String.join(
                        "; ",
                        "BEGIN; ALTER TABLE employees DISABLE TRIGGER USER",
                        update(CHANGED, history("1.1")),
                        "DELETE FROM employees WHERE id = " + MISSING,
                        insert(EXTRA, history(1)),
                        "ALTER TABLE employees ENABLE TRIGGER USER; COMMIT"));
        Blocker found = blockersOf(DIFFERENCES, "verify", migration).get("differences");

        assertThat(found.keys()).map(Long::valueOf).containsExactlyInAnyOrder(CHANGED, MISSING, EXTRA);
        assertThat(found.message()).contains("changed", "missing", "extra");
        assertThat(refused(mirror == Side.NEW ? "cutover" : "approve").codes()).contains("differences");

        run("repair");
        expectPayInBothStores(CHANGED, "1.10");
        expectPayInBothStores(MISSING, "1.10");
        expectPayInBothStores(EXTRA);
        run(mirror.handoff);
        expectPromisesKept(Layouts.BOTH);
        expectNoRequestFailed();
    }
}
