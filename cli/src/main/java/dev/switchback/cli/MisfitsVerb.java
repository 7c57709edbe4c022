package dev.switchback.cli;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanPreview;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "misfits", description = "List the records that a migration, an index or a plan cannot hold.")
final class MisfitsVerb extends Verb {
    @Parameters(paramLabel = "NAME", arity = "0..1", description = "A running migration, or an index.")
    private @Nullable String name;

    @Option(names = "--plan", paramLabel = "FILE", description = "Look ahead for a plan that has not started.")
    private @Nullable Path planFile;

    @Option(
            names = "--look-ahead",
            paramLabel = "TIME",
            defaultValue = "1m",
            description = "With --plan: how long each shard may try records. Default: ${DEFAULT-VALUE}.")
    private Duration lookAhead;

    @Option(names = "--csv", description = "Print CSV, for a spreadsheet or \\copy.")
    private boolean csv;

    @Override
    ExitCode run() {
        Misfits found = find();
        output().data(() -> csv ? MisfitText.csv(found) : MisfitText.table(found), found);
        output().note(MisfitText.summary(found));
        return ExitCode.DONE;
    }

    private Misfits find() {
        if (name != null && planFile == null) {
            return controllers().misfits(name);
        }
        if (name == null && planFile != null) {
            if (AnyPlanFile.read(planFile) instanceof PlanFile read) {
                return controllers()
                        .misfits(new Misfits.Request(
                                new PlanPreview.Request(read.plan(), toSend(read.store())), lookAhead));
            }
            throw misuse("--plan takes a plan for tables; for an index, start it and give its NAME");
        }
        throw misuse("give either a NAME or --plan FILE");
    }
}
