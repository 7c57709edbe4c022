package dev.switchback.cli;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.DatasetFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.MoveDraft;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The two files that move a group.
 *
 * @param tables none for the whole database
 */
record MoveFiles(Path folder, String dataset, String from, String to, List<String> tables) {

    Path ofDataset() {
        return folder.resolve(dataset + "-dataset.yaml");
    }

    Path ofPlan() {
        return folder.resolve(migration() + ".yaml");
    }

    private String migration() {
        return "move-" + dataset;
    }

    /** One that is there is kept, with whatever has been added to it, but must be for this move. */
    MoveDraft writeAndRead() {
        writeIfAbsent(
                ofDataset(),
                "dataset: %s\nstore: %s\ngroup: %s\n"
                        .formatted(
                                DraftText.scalar(dataset),
                                DraftText.scalar(from),
                                tables.isEmpty() ? "all" : DraftText.list(tables)));
        writeIfAbsent(
                ofPlan(),
                "migration: %s\ndataset: %s\nreversible_for: 14d\nto:\n  store: %s\n"
                        .formatted(DraftText.scalar(migration()), DraftText.scalar(dataset), DraftText.scalar(to)));
        DatasetSpec wanted = new DatasetSpec(
                dataset,
                from,
                tables.isEmpty()
                        ? List.of(TableSpec.EVERY_TABLE)
                        : tables.stream().map(TableSpec::inGroup).toList(),
                null);
        if (!DatasetFile.read(ofDataset()).dataset().equals(wanted)) {
            throw inTheWay(ofDataset());
        }
        if (AnyPlanFile.read(ofPlan()) instanceof PlanFile read
                && read.plan().dataset().equals(dataset)
                && to.equals(read.plan().store())) {
            return new MoveDraft(wanted, read.plan());
        }
        throw inTheWay(ofPlan());
    }

    private static ProblemException inTheWay(Path file) {
        return ProblemException.refused(
                "name_taken",
                file + " is there already, and is not for this move",
                "delete it, or give --dataset another name");
    }

    private static void writeIfAbsent(Path file, String text) {
        try {
            if (Files.notExists(file)) {
                Files.writeString(file, text);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }
}
