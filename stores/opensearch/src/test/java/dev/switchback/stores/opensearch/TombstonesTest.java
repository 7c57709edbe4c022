package dev.switchback.stores.opensearch;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class TombstonesTest {
    @Test
    void ourFieldIsLookedForAtTheTopWithoutBuildingTheDocument() {
        String bulk = "{\"x\":[" + ("[".repeat(40) + "]".repeat(40) + ",").repeat(50_000) + Tombstones.SOURCE + "]";
        assertThat(Tombstones.areImitatedBy(bulk + ",\"" + Tombstones.FIELD + "\":null}"))
                .isTrue();
        String harmless = bulk + "}";
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();

        assertThat(Tombstones.areImitatedBy(harmless)).isFalse();
        assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * harmless.length());
    }
}
