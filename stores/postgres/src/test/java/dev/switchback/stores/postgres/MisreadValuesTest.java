package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.Parcel;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A text may mean something else on the other store's release, as release 15's longest interval is infinity on 18. Both servers of
 * this suite have one release, so the parcel is given a text that the new store writes otherwise.
 */
class MisreadValuesTest {
    @Test
    void aRecordThatTheNewStoreReadsAsAnotherIsAMisfitAndIsKeptAsItCame() throws SQLException {
        try (MoveRig rig = new MoveRig(
                "CREATE TABLE policies (id integer PRIMARY KEY, keep_for interval)",
                Json.MAPPER.readTree("{\"policies\": [\"id\"]}"))) {
            Rig.served(rig.start().fill().wrapped("INSERT INTO policies VALUES (1, '7 years'), (2, '1 day')"));
            List<List<String>> keys = List.of(List.of("1"), List.of("2"));
            Parcel sent = rig.side(true).contents().pack(keys);
            // It is also made a later version.
            Parcel misread = new Parcel(
                    sent.size(),
                    sent.parts().stream()
                            .map(part -> part == null
                                    ? null
                                    : part.replace("7 years", "84 mons").replace("{1,1}", "{2,2}"))
                            .toList());

            rig.side(false).outbox().land(misread);

            assertThat(rig.awaitFault("misfits").faultyKeys("misfits")).containsExactly("1");
            assertThat(rig.side(false).contents().pack(keys).parts().toString()).contains("84 mons");
        }
    }
}
