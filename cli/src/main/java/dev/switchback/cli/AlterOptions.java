package dev.switchback.cli;

import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus.DatasetStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Naming;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code plan} and {@code start} draft a plan from an ALTER TABLE. */
final class AlterOptions {
    @Option(
            names = "--alter",
            paramLabel = "SQL",
            description = "Draft a plan that does what this ALTER TABLE would, and adopt its tables if need be.")
    private @Nullable String alter;

    @Option(
            names = "--store",
            paramLabel = "STORE",
            description = "Where those tables are. Default: the only store, or main.")
    private @Nullable String store;

    @Option(names = "--name", paramLabel = "NAME", description = "The drafted migration's name.")
    private @Nullable String name;

    @Option(names = "--reversible-for", paramLabel = "TIME", description = "Its window for rollback. Default: 14d.")
    private @Nullable Duration window;

    /** {@code toAdopt} is present if no dataset has the plan's tables yet. */
    record Drafted(Plan plan, @Nullable DatasetSpec toAdopt) {
        void adopt(Verb verb) {
            if (toAdopt == null) {
                return;
            }
            verb.controllers().send(new Command.Adopt(toAdopt, null), false);
            DatasetStatus status = DatasetVerbs.stillAdopted(
                    toAdopt.name(), new Waiting(verb, null).untilAtRest(() -> DatasetVerbs.look(verb, toAdopt.name())));
            if (!status.blockers().isEmpty()) {
                throw new ProblemException(
                        504,
                        "adoption_stopped",
                        "the adoption of " + toAdopt.name() + " is committed, but has stopped, so nothing was started: "
                                + status.blockers().getFirst());
            }
            verb.output()
                    .note("adopted "
                            + String.join(
                                    ", ",
                                    toAdopt.tables().stream()
                                            .map(TableSpec::name)
                                            .toList()) + " as the dataset " + toAdopt.name() + "; 'switchback release "
                            + toAdopt.name() + "' undoes that");
            if (toAdopt.tables().size() > 1) {
                verb.output().note(DatasetVerbs.RECORD_LOCKS);
            }
        }

        /** A start that is refused leaves the tables as it found them. */
        CommandReply start(Verb verb, Supplier<CommandReply> starting) {
            adopt(verb);
            try {
                return starting.get();
            } catch (ProblemException failure) {
                if (toAdopt != null && ExitCode.of(failure.problem()) == ExitCode.REFUSED) {
                    verb.output()
                            .note(verb.controllers()
                                    .send(new Command.Release(toAdopt.name()), false)
                                    .message());
                    new Waiting(verb, null).untilAtRest(() -> DatasetVerbs.look(verb, toAdopt.name()));
                }
                throw failure;
            }
        }
    }

    boolean areGiven(Verb verb) {
        if (alter == null && (store != null || name != null || window != null)) {
            throw verb.misuse("--store, --name and --reversible-for go with --alter");
        }
        return alter != null;
    }

    Drafted draft(Verb verb, @Nullable String dataset) {
        String sql = Objects.requireNonNull(alter);
        Optional.ofNullable(name)
                .flatMap(given -> Naming.USUAL.objection("a migration", given))
                .ifPresent(objection -> {
                    throw verb.misuse(objection);
                });
        PlanDraft draft = verb.controllers().draft(new PlanDraft.Request(dataset, sql, store));
        Optional<PlanDraft.Found> found = Optional.ofNullable(draft.found());
        found.ifPresent(each -> each.notes().forEach(note -> verb.output().note("note: " + note)));
        String ofPlan =
                dataset != null ? dataset : found.orElseThrow().dataset().name();
        return new Drafted(
                new Plan(
                        Objects.requireNonNullElse(name, DraftText.migrationName(ofPlan, sql)),
                        ofPlan,
                        Objects.requireNonNullElse(window, PlanFile.DEFAULT_WINDOW),
                        draft.store(),
                        draft.keep(),
                        draft.dropAtContract(),
                        draft.create(),
                        draft.tables(),
                        draft.record(),
                        null,
                        null,
                        null,
                        null,
                        null),
                found.filter(each -> !each.adopted())
                        .map(PlanDraft.Found::dataset)
                        .orElse(null));
    }
}
