package dev.switchback.lab.data;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Content.Part;
import dev.switchback.protocol.Json;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EmployeesTest {
    private final Employees employees = new Employees(50_000, 7);

    @Test
    void sizesRunFromNoneToTheMostWithAMeanOfTwelve() {
        IntSummaryStatistics periods = IntStream.rangeClosed(1, employees.count())
                .map(id -> Json.MAPPER
                        .readTree(employees.record(id, 0))
                        .get("pay_history")
                        .size())
                .summaryStatistics();
        assertThat(periods.getAverage()).isBetween(11.7, 12.3);
        assertThat(periods.getMin()).isZero();
        assertThat(periods.getMax()).isEqualTo(Employees.MOST_PERIODS);
    }

    @Test
    void everyWriteCarriesAValueOfItsOwn() {
        for (int id = 1; id <= 100; id++) {
            List<Long> values = new ArrayList<>(
                    List.of(Part.NAME.of(employees.firstContent(id)), Part.REST.of(employees.firstContent(id))));
            for (int stamp = 1; stamp <= 30; stamp++) {
                values.add(content(id, employees.namePatch(id, stamp)));
                values.add(content(id, employees.restPatch(id, stamp)));
            }
            assertThat(values).doesNotHaveDuplicates();
        }
    }

    @Test
    void contentIgnoresSpellingOfTheDocumentButNotOfItsValues() {
        String record = "{'id':1,'name':'A','pay_history':[{'period':'a','gross':1.10},{'period':'b','gross':2}]}";
        assertThat(content(
                        1,
                        "{'pay_history': [{'gross': 1.10, 'period': 'a'}, {'gross': 2, 'period': 'b'}], 'name': 'A'}"))
                .isEqualTo(content(1, record));
        assertThat(List.of(
                        content(1, record),
                        content(2, record),
                        content(1, record.replace("1.10", "1.1")),
                        content(1, record.replace("1.10", "'1.10'")),
                        content(1, record.replace("'A'", "'B'")),
                        content(1, "{'name':'A','pay_history':[{'period':'b','gross':2},{'period':'a','gross':1.10}]}"),
                        content(
                                1,
                                "{'name':'A','pay_history':[{'period':'a','gross':2},{'period':'b','gross':1.10}]}")))
                .doesNotHaveDuplicates();
        assertThat(content(1, record.substring(0, 40))).isEqualTo(Content.GARBLED);
    }

    @Test
    void aColumnThatTortureAddedMustHoldItsDefault() {
        String record = "{'id':1,'name':'A','added_0':%s}";

        assertThat(content(1, record.formatted("3"))).isEqualTo(content(1, "{'id':1,'name':'A'}"));
        assertThat(List.of("4", "null", "'3'", "3.0"))
                .allMatch(value -> content(1, record.formatted(value)) == Content.GARBLED);
    }

    private static long content(int id, String json) {
        return Content.of(id, json.replace("O'N", "ON").replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }
}
