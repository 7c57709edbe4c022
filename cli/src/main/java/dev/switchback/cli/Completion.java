package dev.switchback.cli;

import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@CommandLine.Command(name = "completion", description = "Print a script that completes commands in bash and zsh.")
final class Completion extends Verb {
    @Spec
    private CommandSpec self;

    @Override
    ExitCode run() {
        String script = AutoComplete.bash(self.root().name(), self.root().commandLine());
        output().result(() -> script, Map.of("script", script));
        return ExitCode.DONE;
    }
}
