package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveFilesTest {
    @TempDir
    Path folder;

    @Test
    void eachTablesNameStaysAsItWasTyped() {
        List<String> tables = List.of("billing.*", "\"Odd: it's\"", "null");

        assertThat(files("shop", tables).writeAndRead().dataset().tables())
                .extracting(TableSpec::name)
                .isEqualTo(tables);
    }

    @Test
    void aSecondDraftKeepsWhatWasEdited() throws IOException {
        MoveFiles files = files("shop", List.of());
        files.writeAndRead();
        Files.writeString(files.ofPlan(), Files.readString(files.ofPlan()).replace("14d", "3d"));

        assertThat(files.writeAndRead().plan().reversibleFor()).isEqualTo(Duration.ofDays(3));
    }

    @Test
    void theFilesOfAnotherMoveAreNeitherUsedNorOverwritten() {
        files("shop", List.of()).writeAndRead();

        assertThatThrownBy(files("shop", List.of("orders"))::writeAndRead).hasMessageContaining("shop-dataset.yaml");
        assertThatThrownBy(files("other", List.of())::writeAndRead).hasMessageContaining("move-shop.yaml");
    }

    private MoveFiles files(String to, List<String> tables) {
        return new MoveFiles(folder, "shop", "main", to, tables);
    }
}
