package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.parse;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShapeTest extends PortFixture {
    @Test
    void aStatementsColumnsDoNotFillTheRouter() {
        store.execute("CREATE TABLE narrow (a int, b int, c int, d int, e int, f int, g int, h int, i int, j int)");
        String wide = "SELECT *" + ",*".repeat(159) + " FROM narrow";
        try (RawClient client = client()) {
            for (int each = 0; each < 600; each++) {
                assertThat(client.send(parse("s" + each, wide).andThen(SYNC)).read())
                        .isEqualTo("1 Z:I");
            }
        }
    }
}
