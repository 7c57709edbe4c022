package dev.switchback.simulator.mutants;

import dev.switchback.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** One entry of mutants.yaml, which describes the fields. */
record Mutant(
        String name,
        String rule,
        String file,
        String text,
        String replacement,
        Edit model,
        String test,
        Boolean sequences) {
    record Edit(String file, String text, String replacement) {
        Path target(Checkout checkout) {
            return checkout.onlyFile(file);
        }

        /** The whole file as it is afterwards. */
        String applied(Checkout checkout) throws IOException {
            String source = Files.readString(target(checkout));
            if (!source.contains(text) || source.indexOf(text) != source.lastIndexOf(text)) {
                throw new IllegalStateException(file + " does not hold exactly one of: " + text);
            }
            return source.replace(text, replacement);
        }
    }

    static List<Mutant> all(Checkout checkout) throws IOException {
        Object entries = new Load(LoadSettings.builder().build())
                .loadFromString(Files.readString(checkout.onlyFile("mutants.yaml")));
        return List.of(Json.MAPPER.convertValue(entries, Mutant[].class));
    }

    Edit product() {
        return new Edit(file, text, replacement);
    }

    List<Edit> edits() {
        return Stream.concat(Stream.of(product()), Stream.ofNullable(model)).toList();
    }

    String testModule() {
        return test.substring(0, test.indexOf(' '));
    }

    /** A class, and perhaps {@code #} and one of its methods. */
    String testName() {
        return test.substring(test.indexOf(' ') + 1);
    }

    String testClass() {
        return testName().replaceFirst("#.*", "");
    }
}
