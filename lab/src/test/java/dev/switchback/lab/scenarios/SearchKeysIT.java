package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.SearchServer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys and numbers that are easily spoiled on the way to an index. */
class SearchKeysIT extends Scenario {
    private static final List<String> ODD = List.of(
            "a/b", "a%2Fb", "a b", "a+b", " a", "Ann", "ann", "ANN", "Ωμέγα", "東京", "é", "e\u0301", "😀", "a\"b\\c",
            "a\nb", "..", "_search", "a,b*?#");
    private static final List<String> NUMBERS =
            List.of("9007199254740993", "1.10", "123456789012345678901234567890", "-0.000000000000000000010");

    @Override
    FleetSpec fleetSpec() {
        return Cluster.WITH_SEARCH;
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "owner, path"})
    void eachKeyHasADocumentOfItsOwnWithItsNumbersExact(String keyColumns) {
        boolean composite = keyColumns.contains(",");
        Records files = adoptFiles(keyColumns);
        Searches searches = new Searches(files, "files");
        List<List<String>> keys = new ArrayList<>(ODD.stream()
                .map(odd -> composite ? List.of(odd, odd) : List.of(odd))
                .toList());
        if (composite) {
            keys.addAll(List.of(List.of("x/y", "z"), List.of("x", "y/z"), List.of("x", "")));
        }

        Map<String, String> sizes = new HashMap<>();
        keys.forEach(key -> write(files, key, sizes));
        operator.run("start", plan(migration + "-first"), "--wait");
        expectSizes(searches, sizes);

        operator.run("start", plan(migration), "--wait");
        keys.forEach(key -> write(files, key, sizes));
        for (List<String> key : List.of(keys.getFirst(), keys.get(ODD.indexOf("ann")))) {
            files.delete(path(key)).expect(204);
            sizes.remove(id(key));
        }
        expectSizes(searches, sizes);
        run("cutover");
        expectSizes(searches, sizes);
        operator.run("verify", "files");
    }

    @Test
    void aKeyThatCanBeNoIdIsFoundAndVerifiedUnderItsDigest() {
        Records files = adoptFiles("owner");
        Searches searches = new Searches(files, "files");
        String longKey = "k".repeat(600);
        files.put(longKey + "kept", "{\"size\": 1}").expect(201);
        operator.run("start", plan(migration), "--wait");
        files.put(longKey + "gone", "{\"size\": 2}").expect(201);
        assertThat(searches.search(Searches.EVERYTHING).json().findValuesAsString("owner"))
                .hasSize(2);
        String bookmark = files.delete(longKey + "gone").expect(204).header("Switchback-Bookmark");
        assertThat(searches.begin("?bookmark=" + bookmark, Searches.EVERYTHING)
                        .join()
                        .expect(200)
                        .body())
                .doesNotContain("gone");
        searches.begin("?bookmark=soon", "{}").join().expect(400);
        operator.run("verify", "files");

        String index = operator.status("files").index().layouts().getFirst().concreteIndex();
        SearchServer.of(cluster.fleet())
                .web()
                .call("PUT", "/" + index + "/_doc/switchback-key-" + "0".repeat(64), "{\"owner\": \"nobody\"}");
        operator.run("repair", "files", "--wait");
        assertThat(searches.search(Searches.EVERYTHING).json().findValuesAsString("owner"))
                .containsExactly(longKey + "kept");
    }

    private Records adoptFiles(String keyColumns) {
        cluster.shards()
                .execute("CREATE TABLE files (owner text, path text, size numeric, PRIMARY KEY (" + keyColumns + "))");
        operator.run("adopt", cluster.file("dataset.yaml", """
                dataset: files
                store: main
                tables: {files: {record_key: [%s]}}
                placement: {column: owner, rule: hash}
                """.formatted(keyColumns)));
        return cluster.router(0, "files");
    }

    private static void write(Records files, List<String> key, Map<String, String> sizes) {
        String before = sizes.get(id(key));
        String size = NUMBERS.get((before == null ? sizes.size() : NUMBERS.indexOf(before) + 1) % NUMBERS.size());
        files.put(path(key), "{\"size\": " + size + "}").expect(before == null ? 201 : 200);
        sizes.put(id(key), size);
    }

    /** The numbers are cut out of the reply's text, which no parser has seen. */
    private static void expectSizes(Searches searches, Map<String, String> sizes) {
        Records.Reply reply = searches.search(Searches.EVERYTHING);
        Iterator<String> ids = reply.json().findValuesAsString("_id").iterator();
        assertThat(Pattern.compile("\"size\":([^,}]+)")
                        .matcher(reply.body())
                        .results()
                        .collect(Collectors.toMap(_ -> ids.next(), size -> size.group(1))))
                .isEqualTo(sizes);
    }

    private String plan(String name) {
        return cluster.file("plan.yaml", """
                migration: %s
                dataset: files
                reversible_for: 1s
                index:
                  name: files
                  store: search
                  settings: {number_of_shards: 2, number_of_replicas: 0}
                  mappings: {properties: {owner: {type: keyword}, size: {type: double}}}
                  document: SELECT owner, size FROM record
                """.formatted(name));
    }

    private static String path(List<String> key) {
        return key.stream()
                .map(part -> URLEncoder.encode(part, StandardCharsets.UTF_8).replace("+", "%20"))
                .collect(Collectors.joining("/"));
    }

    private static String id(List<String> key) {
        return key.size() == 1
                ? key.getFirst()
                : key.stream()
                        .map(part -> part.replace("%", "%25").replace("/", "%2F"))
                        .collect(Collectors.joining("/"));
    }
}
