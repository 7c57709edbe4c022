package dev.switchback.cli;

import dev.switchback.cli.files.DatasetFile;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.Command;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** The verbs that take a dataset on, and let it go. */
final class DatasetVerbs {
    private DatasetVerbs() {}

    /** A verb that waits for a dataset, which leaves the cluster's list once it is released. */
    abstract static class DatasetVerb extends ChangingVerb {
        @Override
        boolean waitsByDefault() {
            return true;
        }

        final Optional<DatasetStatus> watch(Receipt receipt, String dataset) {
            return watch(receipt, () -> {
                Optional<DatasetStatus> now = controllers().status().datasets().stream()
                        .filter(status -> status.name().equals(dataset))
                        .findFirst();
                return new Sighting<>(
                        now,
                        now.filter(DatasetStatus::busy).isPresent(),
                        dataset,
                        now.map(StatusText::progress).orElse(""));
            });
        }
    }

    @CommandLine.Command(name = "adopt", description = "Take on existing tables as they are, and wait until served.")
    static final class Adopt extends DatasetVerb {
        @Parameters(paramLabel = "FILE", description = "The dataset file.")
        private Path file;

        private String dataset = "";

        @Override
        Command command() {
            DatasetFile read = DatasetFile.read(file);

            dataset = read.dataset().name();
            return new Command.Adopt(read.dataset(), toSend(read.store()));
        }

        @Override
        ExitCode follow(Receipt receipt) {
            DatasetStatus status = watch(receipt, dataset)
                    .orElseThrow(() -> ProblemException.refused(
                            "released", dataset + " was released in the meantime", "adopt it again"));
            output().result(() -> StatusText.dataset(status), receipt, status);
            return MigrationVerb.doneIf(status.blockers().isEmpty());
        }
    }

    @CommandLine.Command(name = "release", description = "Leave a dataset's tables with no trace of Switchback.")
    static final class Release extends DatasetVerb {
        @Parameters(paramLabel = "DATASET", description = "The dataset's name.")
        private String dataset;

        @Override
        Command command() {
            return new Command.Release(dataset);
        }

        @Override
        ExitCode follow(Receipt receipt) {
            Optional<DatasetStatus> left = watch(receipt, dataset);
            left.ifPresentOrElse(
                    status -> output().result(() -> StatusText.dataset(status), receipt, status),
                    () -> output().result(
                                    () -> dataset + "  released",
                                    receipt,
                                    Map.of("name", dataset, "stage", "released", "blockers", List.of())));
            return MigrationVerb.doneIf(left.isEmpty());
        }
    }
}
