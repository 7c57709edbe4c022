package dev.switchback.lab.data;

import dev.switchback.lab.history.Content;
import java.nio.charset.StandardCharsets;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What the example's index plans make of employees, worked out without their SQL. */
public record ExpectedDocuments(Employees employees) {
    public static final String INDEX = "employees";
    /** Keeps amounts exact. */
    public static final JsonMapper JSON = JsonMapper.builder()
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .build();

    private static final int RECENT_PERIODS = 15;

    /** The document that the key has before any write. */
    public String first(int id) {
        return of(employees.firstRecord(id)).toString();
    }

    /**
     * The {@link Content} of the record that a document was made from, going by the stamps in its name and its last
     * pay. It is garbled unless all the rest of the document is as that record would have it.
     */
    public long content(int id, JsonNode document) {
        JsonNode pay = document.path("recent_pay");
        long lastCents = Math.round(pay.path(pay.size() - 1).path("gross").asDouble(0) * 100);
        String history = pay.isEmpty() ? "[]" : employees.historyEndingIn(id, lastCents);
        String record = "{\"id\":" + id + ",\"name\":"
                + JSON.writeValueAsString(document.path("name").asString("")) + ",\"pay_history\":" + history + "}";
        return of(record).equals(document) ? Content.of(id, record.getBytes(StandardCharsets.UTF_8)) : Content.GARBLED;
    }

    static JsonNode of(String record) {
        ObjectNode document = JSON.readValue(record, ObjectNode.class);
        JsonNode history = document.remove("pay_history");
        ArrayNode recent = document.put("periods", history.size()).putArray("recent_pay");
        for (int period = Math.max(0, history.size() - RECENT_PERIODS); period < history.size(); period++) {
            recent.add(history.get(period));
        }
        return document;
    }
}
