package dev.switchback.cli;

import dev.switchback.cli.files.AnyFile;
import dev.switchback.protocol.Json;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The verbs about files, which need no cluster. */
final class FileVerbs {
    private FileVerbs() {}

    @CommandLine.Command(name = "check", description = "Read a dataset, plan, store or service file, with no cluster.")
    static final class Check extends Verb {
        @Parameters(paramLabel = "FILE", description = "The file.")
        private Path file;

        @Override
        ExitCode run() {
            AnyFile read = AnyFile.read(file);
            output().result(() -> file + " is a well-formed " + read.kind() + " file", read);
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(name = "schema", description = "Print the JSON Schema of the files, for an editor.")
    static final class Schema extends Verb {
        @Override
        ExitCode run() {
            JsonNode schema = Json.MAPPER.readTree(FileVerbs.class.getResourceAsStream("/switchback.schema.json"));
            output().result(schema::toPrettyString, schema);
            return ExitCode.DONE;
        }
    }
}
