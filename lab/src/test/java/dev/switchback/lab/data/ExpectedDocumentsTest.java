package dev.switchback.lab.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

class ExpectedDocumentsTest {
    private final Employees employees = new Employees(2000, 7);
    private final ExpectedDocuments documents = new ExpectedDocuments(employees);

    @Test
    void aDocumentTellsWhichRecordItCameFrom() {
        for (int id = 1; id <= employees.count(); id++) {
            String record = employees.record(id, id % 5);
            assertThat(documents.content(id, ExpectedDocuments.of(record)))
                    .isEqualTo(Content.of(id, record.getBytes(StandardCharsets.UTF_8)));
        }
    }

    @Test
    void anyOtherDocumentIsGarbled() {
        ObjectNode document = ExpectedDocuments.JSON.readValue(documents.first(1), ObjectNode.class);
        assertThat(documents.content(1, document)).isEqualTo(employees.firstContent(1));
        assertThat(documents.content(2, document)).isEqualTo(Content.GARBLED);
        assertThat(documents.content(1, document.deepCopy().put("periods", 999)))
                .isEqualTo(Content.GARBLED);
        assertThat(documents.content(1, document.deepCopy().put("version", 1))).isEqualTo(Content.GARBLED);
    }

    @Test
    void documentsAreAboutFourHundredBytesLong() {
        double mean = IntStream.rangeClosed(1, employees.count())
                .map(id -> documents.first(id).length())
                .average()
                .orElseThrow();
        assertThat(mean).isBetween(350.0, 450.0);
    }
}
