package dev.switchback.simulator.mutants;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** When this fails, change simulator/mutants.yaml with the code, and run bin/mutants on that mutant. */
class MutantsTest {
    @TestFactory
    Stream<DynamicTest> everyMutationStillApplies() throws IOException {
        Checkout checkout = Checkout.at(Path.of("").toAbsolutePath().getParent());
        return DynamicTest.stream(Mutant.all(checkout).stream(), Mutant::name, mutant -> {
            for (Mutant.Edit edit : mutant.edits()) {
                assertThat(edit.applied(checkout)).isNotEqualTo(Files.readString(edit.target(checkout)));
            }
            if (mutant.test() != null) {
                assertThat(checkout.onlyFile(mutant.testClass() + ".java"))
                        .content()
                        .contains(mutant.testName().replaceFirst(".*#", ""));
            }
        });
    }
}
