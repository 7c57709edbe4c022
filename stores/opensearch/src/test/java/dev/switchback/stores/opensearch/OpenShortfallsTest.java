package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.MAPPINGS;
import static dev.switchback.stores.opensearch.Fixtures.adopting;
import static dev.switchback.stores.opensearch.Fixtures.building;
import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.api.WriteAliases;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the search store should keep or refuse, and does not yet. */
class OpenShortfallsTest extends OnAServer {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aWriteByAnAdoptedIndexsOwnNameIsRefusedOrStays() {
        behind.call("PUT", "/motel_v1", "{'mappings':" + MAPPINGS + ",'aliases':{'motel':{}}}");
        IndexLayout layout = made(1, adopting("motel", "motel"), true);
        boolean isAcknowledged =
                behind.attempt("PUT", "/motel_v1/_doc/1", "{'team':'direct'}").status() < 300;

        store.write(layout, WriteAliases.FIRST, List.of(document("1", 1, "{'team':'copied'}")));

        assertThat(behind.call("GET", "/motel_v1/_doc/1", "")
                        .at("/_source/team")
                        .asString())
                .isEqualTo(isAcknowledged ? "direct" : "copied");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anAliasThatASwitchOverwritesIsNoticedThoughWeMayNotReadTheClustersState() throws IOException {
        pointAlias(store, created("cabin"));
        IndexLayout rebuilt = layout("cabin", 2);
        store.create(rebuilt, () -> true);
        behind.call("PUT", "/cabin-1/_alias/cabin_own", "");

        Throwable halt;
        try (Proxy racing = Proxy.plain(behind.direct, (request, body, forward) -> {
            if (body.contains("actions") && body.contains("cabin_own")) {
                behind.call("PUT", "/cabin-1/_alias/cabin_own", "{'filter':{'term':{'team':'crimson'}}}");
            }
            return request.getRequestURI().getPath().startsWith("/_cluster/state/metadata")
                    ? Proxy.reply(403, "{}")
                    : forward.apply(body);
        })) {
            halt = catchThrowable(() -> pointAlias(open(racing.url()), rebuilt));
        }

        assertThat(halt + " " + behind.call("GET", "/_alias/cabin_own", "")).containsAnyOf("overwritten", "crimson");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aShutAliasShowsNothingToASearchThatIgnoresWhatIsUnavailable() {
        IndexLayout layout = created("bazaar");
        store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{'team':'earlier'}")));
        store.refresh(layout);
        pointAlias(store, layout);

        store.shutAliases(layout);

        assertThat(behind.attempt("GET", "/bazaar/_search?ignore_unavailable=true", "")
                        .text())
                .doesNotContain("earlier");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRollbackPassesBackTheResetOfASettingThatAnEarlierOnePassedBack() {
        IndexLayout old = created("torches");
        pointAlias(store, old);
        IndexLayout rebuilt = made(2, building("torches", "{}", MAPPINGS), false);

        for (String field : List.of("'team'", "null")) {
            behind.call("PUT", "/torches-2/_settings", "{'index.query.default_field':" + field + "}");
            store.passSettingsBack(rebuilt, old);
        }

        assertThat(behind.call("GET", "/torches-1/_settings", "").toString()).doesNotContain("default_field");
    }

    private static IndexLayout made(long id, IndexPlan plan, boolean isFirst) {
        IndexLayout layout = new IndexLayout(
                new LayoutId(id),
                plan,
                store.rehearse(plan, isFirst, List.of(), NO_RECORDS).design());
        store.create(layout, () -> true);
        return layout;
    }
}
