package dev.switchback.agent.move.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ChorePaceTest {
    @Test
    void manyLinksShareThePaceOfAFew() {
        assertThat(ChorePace.of(16, true)).isEqualTo(ChorePace.USUAL);
        assertThat(ChorePace.of(64, true)).isEqualTo(new ChorePace(Duration.ofMillis(384), Duration.ofSeconds(4)));
    }

    @Test
    void aDirectWriteIsFoundAsSoonHoweverManyThereAre() {
        assertThat(ChorePace.of(64, false).betweenGlances()).isEqualTo(ChorePace.USUAL.betweenGlances());
    }
}
