package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeFileTest {
    @Test
    void aWriteThatFillsTheDiskLeavesNoFile(@TempDir Path dir) {
        assertThatThrownBy(() -> WholeFile.write(dir.resolve("snapshot.1_348"), out -> {
                    out.write('{');
                    throw new IOException("No space left on device");
                }))
                .hasMessage("No space left on device");

        assertThat(dir).isEmptyDirectory();
    }
}
