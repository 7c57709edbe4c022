package dev.switchback.stores.opensearch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class TombstoneDocumentsTest {
    @Test
    void ourFieldIsLookedForAtTheTopWithoutBuildingTheDocument() {
        String bulk =
                "{\"x\":[" + ("[".repeat(40) + "]".repeat(40) + ",").repeat(50_000) + TombstoneDocuments.SOURCE + "]";
        assertThat(TombstoneDocuments.areImitatedBy(bulk + ",\"" + TombstoneDocuments.FIELD + "\":null}"))
                .isTrue();
        String harmless = bulk + "}";
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        assertThat(TombstoneDocuments.areImitatedBy(harmless)).isFalse();
        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * harmless.length());
    }
}
