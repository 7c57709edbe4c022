package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A type or a rule is added during a move, and the new store already has one of that name. */
class AmendedNamesakesTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            DOMAIN kind AS numeric(12, 4)              | DOMAIN kind AS numeric(12, 2)
            DOMAIN kind AS numeric CHECK (VALUE > 0)   | DOMAIN kind AS numeric
            DOMAIN kind AS numeric                     | DOMAIN kind AS numeric DEFAULT 5
            TYPE kind AS ENUM ('rejected', 'approved') | TYPE kind AS ENUM ('paid', 'unpaid')
            TYPE kind AS ENUM ('paid', 'unpaid')       | TYPE kind AS ENUM ('paid')
            DOMAIN kind AS text                        | TABLE kind (id integer)
            """)
    void oneThatDiffersIsNeitherUsedNorChanged(String ours, String theirs) throws SQLException {
        try (MoveRig rig = withNamesake(ours, theirs)) {
            assertThatThrownBy(rig::amend).hasMessageContaining("another type has its name here");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"DOMAIN kind AS text DEFAULT 'paid' CHECK (VALUE <> '')", "TYPE kind AS ENUM ('paid', 'unpaid')"
            })
    void oneThatIsTheSameIsUsed(String type) throws SQLException {
        try (MoveRig rig = withNamesake(type, type)) {
            Rig.served(rig.amend().send(Kind.PATCH, "1", "{\"kind\": \"unpaid\"}"));
            assertThat(rig.next.getFirst().texts("SELECT kind FROM boxes")).containsExactly("unpaid");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CREATE UNIQUE INDEX ON boxes (id)    | CREATE INDEX ON boxes (id)
            ALTER TABLE boxes ADD CHECK (id > 0) | ALTER TABLE boxes ADD CHECK (id < 9)
            """)
    void aRuleIsNotTakenForAnotherOfItsName(String ours, String theirs) throws SQLException {
        try (MoveRig rig = moving()) {
            rig.next.getFirst().alter(theirs);
            rig.old.alter(ours);
            assertThatThrownBy(rig::amend).hasMessageContaining("the new store has another rule of that name");
        }
    }

    private static MoveRig moving() throws SQLException {
        return new MoveRig(
                        "CREATE TABLE boxes (id integer PRIMARY KEY); INSERT INTO boxes VALUES (1)",
                        Json.MAPPER.readTree("{\"boxes\": [\"id\"]}"))
                .start()
                .fill();
    }

    private static MoveRig withNamesake(String ours, String theirs) throws SQLException {
        MoveRig rig = moving();
        rig.next.getFirst().alter("CREATE " + theirs);
        rig.old.alter("CREATE " + ours + "; ALTER TABLE boxes ADD kind kind");
        return rig;
    }
}
