package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.Verification;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class RoundBasisTest {
    private static final IndexLayout LAYOUT = SearchesTest.layout("new", 5);

    private final AtomicReference<Optional<String>> ofShard = new AtomicReference<>(Optional.empty());

    @Test
    void itIsReadAfreshEachTimeAndIsAbsentWhileAShardIsNotInTheRound() throws InterruptedException {
        Verification verification = fake(Verification.class, Map.of("basis", _ -> ofShard.get()));
        ServedIndex index = IndexOutageTest.index(
                fake(Feed.class, Map.of("verification", _ -> verification)), fake(SearchStore.class, Map.of()), LAYOUT);
        RoundBasis basis = index.basis(index.orders().attached().getFirst());
        assertThat(basis.read()).isEmpty();

        ofShard.set(Optional.of("first"));
        assertThat(basis.read()).hasValue("first");
        ofShard.set(Optional.of("altered"));
        assertThat(basis.read()).hasValue("altered");
        ofShard.set(Optional.empty());
        assertThat(basis.read()).isEmpty();
    }
}
