package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AliasShutterTest extends OnAServer {
    @Test
    void shutAliasesFailWhileTheLayoutCatchesUpAndOtherSearchesGoOn() {
        IndexLayout layout = created("shop");
        pointAlias(store, layout);
        behind.call("PUT", "/shop-1/_alias/shop_quiet", "{'is_hidden':true}");
        store.shutAliases(layout);
        behind.call("PUT", "/shop-1/_alias/shop_late", "");
        store.shutAliases(layout);
        // As OpenSearch does at its next look at the disks.
        behind.call("PUT", "/switchback-shop-is-suspended/_settings", "{'index.blocks.read':false}");

        for (String alias : List.of("shop", "shop_quiet", "shop_late")) {
            Reply refusal = behind.attempt("GET", "/" + alias + "/_search", "");
            assertThat(refusal.status()).isEqualTo(400);
            assertThat(refusal.text()).contains("switchback-shop-is-suspended");
        }
        assertThat(behind.attempt("GET", "/_search", "").text()).doesNotContain("is-suspended");
        assertThat(store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{}"))))
                .isEmpty();
        assertThat(scanned(store, layout, 1)).containsExactly("a");

        pointAlias(store, layout);
        assertThat(behind.attempt("GET", "/shop/_search", "").status()).isEqualTo(400);
        assertThat(store.openAliases(layout)).isTrue();
        assertThat(behind.visible("shop")).containsExactly("a");
        assertThat(behind.visible("shop_quiet")).containsExactly("a");
    }

    @Test
    void theyOpenOntoAnotherLayoutOnceItHasThemAndAtARelease() {
        IndexLayout old = created("stall");
        IndexLayout rebuilt = layout("stall", 2);
        store.create(rebuilt, () -> true);
        pointAlias(store, old);

        store.shutAliases(old);
        assertThat(store.openAliases(rebuilt)).isFalse();
        pointAlias(store, rebuilt);
        assertThat(store.openAliases(rebuilt)).isTrue();
        assertThat(behind.indexes("stall")).containsExactly("stall-2");

        store.shutAliases(rebuilt);
        store.leave(rebuilt);
        assertThat(behind.indexes("stall")).containsExactly("stall-2");
    }

    @Test
    void theyStayShutWhenAnotherLayoutIsDropped() {
        IndexLayout serving = created("kiosk");
        IndexLayout abandoned = layout("kiosk", 2);
        store.create(abandoned, () -> true);
        pointAlias(store, serving);
        store.shutAliases(serving);

        store.drop(abandoned);
        assertThat(behind.attempt("GET", "/kiosk/_search", "").status()).isEqualTo(400);
        store.drop(serving);
        assertThat(behind.attempt("GET", "/kiosk/_search", "").status()).isEqualTo(404);
    }

    @Test
    void aStableAliasThatWasLostWithItsIndexWhileShutComesBack() {
        IndexLayout old = created("stand");
        IndexLayout rebuilt = layout("stand", 2);
        store.create(rebuilt, () -> true);
        pointAlias(store, rebuilt);
        store.shutAliases(rebuilt);
        behind.call("DELETE", "/stand-2", "");

        pointAlias(store, old);
        assertThat(store.openAliases(old)).isTrue();
        assertThat(behind.indexes("stand")).containsExactly("stand-1");
    }

    @Test
    void onAFullDiskTheirFiltersFailAndComeBackAsTheyWere() {
        IndexLayout old = created("depot");
        IndexLayout rebuilt = layout("depot", 2);
        store.create(rebuilt, () -> true);
        for (IndexLayout each : List.of(old, rebuilt)) {
            store.write(each, WriteAliases.FIRST, List.of(document("r", 1, "{'team':'red'}"), document("b", 1, "{}")));
            store.refresh(each);
        }
        behind.call("PUT", "/depot-1/_alias/depot_red", "{'filter':{'term':{'team':'red'}}}");
        pointAlias(store, old);
        behind.call("PUT", "/depot-1/_settings", "{'index.blocks.read_only':true}");
        behind.call("PUT", "/_cluster/settings", "{'persistent':{'cluster.blocks.create_index':true}}");
        try {
            for (IndexLayout next : List.of(old, rebuilt)) {
                store.shutAliases(old);
                store.shutAliases(old);
                for (String alias : List.of("depot", "depot_red")) {
                    assertThat(behind.attempt("GET", "/" + alias + "/_search", "")
                                    .text())
                            .contains("is suspended");
                }

                pointAlias(store, next);
                assertThat(store.openAliases(next)).isTrue();
                assertThat(behind.visible("depot")).containsExactlyInAnyOrder("r", "b");
                assertThat(behind.visible("depot_red")).containsExactly("r");
            }
        } finally {
            behind.call("PUT", "/_cluster/settings", "{'persistent':{'cluster.blocks.create_index':null}}");
        }
    }

    @Test
    void thoseOfALayoutThatDoesNotServeAreShutByThemselves() {
        IndexLayout serving = created("annex");
        IndexLayout tried = layout("annex", 2);
        store.create(tried, () -> true);
        pointAlias(store, serving);
        behind.call("PUT", "/annex-2/_alias/annex_trial", "");
        behind.call("PUT", "/annex-2/_alias/annex_moved", "");

        store.shutSideAliases(tried);
        store.shutSideAliases(serving);
        store.openAliases(serving);
        assertThat(statuses("annex", "annex_trial", "annex_moved")).containsExactly(200, 400, 400);

        behind.call("DELETE", "/annex-2/_alias/annex_moved", "");
        behind.call("PUT", "/annex-1/_alias/annex_moved", "");
        store.shutSideAliases(tried);
        assertThat(statuses("annex_trial", "annex_moved")).containsExactly(400, 200);

        store.shutAliases(serving);
        store.openSideAliases(serving);
        store.openSideAliases(tried);
        assertThat(statuses("annex", "annex_trial")).containsExactly(400, 200);

        store.shutSideAliases(tried);
        store.drop(tried);
        assertThat(behind.indexes("annex_trial")).containsExactly("annex-1");
    }

    private static List<Integer> statuses(String... aliases) {
        return Stream.of(aliases)
                .map(alias ->
                        behind.attempt("GET", "/" + alias + "/_search", "").status())
                .toList();
    }

    @Test
    void aSuspendedLayoutCanBeRebuilt() {
        IndexLayout layout = created("booth");
        pointAlias(store, layout);
        store.shutAliases(layout);
        assertThat(store.rehearse(layout.plan(), false, List.of(), NO_RECORDS)
                        .design()
                        .adopted())
                .isNull();
    }

    @Test
    void onlyASearchThatAsksToSkipClosedIndexesGetsPastAShutAlias() {
        IndexLayout layout = created("arcade");
        store.write(layout, WriteAliases.FIRST, List.of(document("earlier", 1, "{}")));
        store.refresh(layout);
        pointAlias(store, layout);

        store.shutAliases(layout);

        assertThat(statuses("arcade")).containsExactly(400);
        assertThat(behind.attempt("GET", "/arcade/_search?ignore_unavailable=true", "")
                        .text())
                .contains("earlier");
    }
}
