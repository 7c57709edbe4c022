package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentsTest {
    private static final IndexLayout ADOPTED =
            new IndexLayout(new LayoutId(3), null, new IndexDesign("theirs", 1_000_003));

    @Test
    void keysThatDifferGetIdsThatDiffer() {
        List<List<String>> keys =
                List.of(List.of("a/b", "c"), List.of("a", "b/c"), List.of("a%2Fb", "c"), List.of("", "é /%"));
        assertThat(keys.stream().map(Documents::idOf)).doesNotHaveDuplicates();
        keys.forEach(key -> assertThat(Documents.keyOf(Documents.idOf(key), 2)).contains(key));
    }

    @Test
    void anIdInAnotherSpellingIsNoKey() {
        assertThat(Stream.of("a", "a/b/c", "a%/b", "a%2f/b").flatMap(id -> Documents.keyOf(id, 2).stream()))
                .isEmpty();
        assertThat(Documents.keyOf("a/b%", 1)).contains(List.of("a/b%"));
    }

    @Test
    void versionsKeepTheirOrderAboveAnAdoptedIndexesOwn() {
        List<Long> packed = Stream.of("0.0", "1.1", "1.2", "1.4000000000", "2.1", "900000.1")
                .map(version -> Documents.pack(ADOPTED, Version.parse(version)))
                .toList();
        assertThat(packed).isSorted().doesNotHaveDuplicates().allMatch(version -> version > 1_000_003);
    }

    @Test
    void anOutsidersUpdateStaysBelowOurNextVersion() {
        long updated = Documents.pack(ADOPTED, Version.parse("4.7")) + 1;
        assertThat(Documents.unpack(ADOPTED, updated)).hasToString("4.7");
        assertThat(updated).isLessThan(Documents.pack(ADOPTED, Version.parse("4.8")));
    }

    @Test
    void aVersionOfALaterEraReadsBack() {
        IndexLayout layout = new IndexLayout(new LayoutId(640_000_000_000_002L), null, new IndexDesign(null, 0));
        for (String version : List.of("0.0", "640000000000001.1", "640000000010007.9")) {
            assertThat(Documents.unpack(layout, Documents.pack(layout, Version.parse(version))))
                    .hasToString(version);
        }
    }
}
