package dev.switchback.cli;

import dev.switchback.cli.Waiting.Sighting;
import dev.switchback.cli.files.DatasetFile;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.spec.TableSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs that take a dataset on, and let it go. */
final class DatasetVerbs {
    static final String RECORD_LOCKS =
            "note: a write to any row of a record now locks the whole record until commit, so two transactions that"
                    + " write its rows in different orders can deadlock (40P01); have them lock the root row first, or retry";

    private DatasetVerbs() {}

    static Sighting<Optional<DatasetStatus>> look(Verb verb, String dataset) {
        Optional<DatasetStatus> now = verb.controllers().dataset(dataset);
        return new Sighting<>(
                now,
                now.filter(DatasetStatus::busy).isPresent(),
                dataset,
                now.map(StatusText::progress).orElse(""));
    }

    static DatasetStatus stillAdopted(String dataset, Optional<DatasetStatus> status) {
        return status.orElseThrow(() ->
                ProblemException.refused("released", dataset + " was released in the meantime", "adopt it again"));
    }

    /** A verb that waits for a dataset, which leaves the cluster's list once it is released. */
    abstract static class DatasetVerb extends ChangingVerb {
        @Override
        boolean waitsByDefault() {
            return true;
        }

        final Optional<DatasetStatus> watch(Receipt receipt, String dataset) {
            return watch(receipt, () -> look(this, dataset));
        }
    }

    @CommandLine.Command(name = "adopt", description = "Take on existing tables as they are, and wait until served.")
    static final class Adopt extends DatasetVerb {
        @Parameters(paramLabel = "FILE", description = "The dataset file.")
        private Path file;

        private String dataset = "";
        private boolean hasFurtherTables;

        @Override
        Command command() {
            DatasetFile read = DatasetFile.read(file);

            dataset = read.dataset().name();
            hasFurtherTables = read.dataset().tables().getLast().source() == TableSpec.Source.ARRAY;
            return new Command.Adopt(read.dataset(), toSend(read.store()));
        }

        @Override
        ExitCode follow(Receipt receipt) {
            DatasetStatus status = stillAdopted(dataset, watch(receipt, dataset));
            output().result(() -> StatusText.dataset(status), receipt, status);
            if (hasFurtherTables) {
                output().note(RECORD_LOCKS);
            }
            return endedIf(status.blockers().isEmpty());
        }
    }

    @CommandLine.Command(
            name = "release",
            description = "Leave a dataset's tables, or an index, with no trace of Switchback.")
    static final class Release extends DatasetVerb {
        @Parameters(paramLabel = "NAME", description = "The dataset or the search index.")
        private String name;

        @Option(names = "--index", description = "NAME is an index, also if a dataset has that name.")
        private boolean index;

        @Option(names = "--detach", description = "Release an index without its store, which is left as it is.")
        private boolean detach;

        @Override
        Command command() {
            return index || detach ? new Command.ReleaseIndex(name, detach) : new Command.Release(name);
        }

        @Override
        ExitCode follow(Receipt receipt) {
            boolean ofDataset = !index && !detach && controllers().index(name).isEmpty();
            return ofDataset ? followDataset(receipt) : followIndex(receipt);
        }

        private ExitCode followIndex(Receipt receipt) {
            Optional<MigrationStatus> left = watch(receipt, () -> {
                Optional<MigrationStatus> now = controllers().index(name);
                return new Sighting<>(
                        now,
                        now.filter(MigrationStatus::busy).isPresent(),
                        name,
                        now.map(StatusText::line).orElse(""));
            });
            return report(receipt, left, StatusText::migration);
        }

        private ExitCode followDataset(Receipt receipt) {
            return report(receipt, watch(receipt, name), StatusText::dataset);
        }

        private <T> ExitCode report(Receipt receipt, Optional<T> left, Function<T, String> text) {
            left.ifPresentOrElse(
                    status -> output().result(() -> text.apply(status), receipt, status),
                    () -> output().result(
                                    () -> name + "  released",
                                    receipt,
                                    Map.of("name", name, "stage", "released", "blockers", List.of())));
            return endedIf(left.isEmpty());
        }
    }
}
