package dev.switchback.cli;

import dev.switchback.cli.files.AnyPlanFile;
import dev.switchback.cli.files.IndexPlanFile;
import dev.switchback.cli.files.PlanFile;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.MoveDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Naming;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The verbs that change nothing, but that a draft adopts its tables. */
final class ReadingVerbs {
    private ReadingVerbs() {}

    @CommandLine.Command(
            name = "plan",
            description = "Show what a plan would do: steps, SQL, locks, disk and time. Or draft one.")
    static final class Preview extends Verb {
        @Parameters(paramLabel = "FILE", arity = "0..1", description = "The plan file.")
        private @Nullable Path planFile;

        @CommandLine.Mixin
        private AlterOptions alter;

        @Option(
                names = "--dataset",
                paramLabel = "NAME",
                description =
                        "The dataset of the tables that --alter names. With --move, a name for it; default: the new store's.")
        private @Nullable String dataset;

        @Option(
                names = "--move",
                paramLabel = "STORE",
                description = "Write and rehearse the files that move this store's database.")
        private @Nullable String move;

        @Option(names = "--to", paramLabel = "STORE", description = "Where --move takes it.")
        private @Nullable String to;

        @Option(
                names = "--tables",
                paramLabel = "TABLE",
                arity = "1..*",
                split = "\\s*,\\s*",
                splitSynopsisLabel = ",",
                description = "Move only these tables, or SCHEMA.*.")
        private List<String> tables = List.of();

        @Option(
                names = "--look-ahead",
                paramLabel = "TIME",
                defaultValue = "5s",
                description = "How long each shard may try records past the sample. Default: ${DEFAULT-VALUE}.")
        private Duration lookAhead;

        @Override
        ExitCode run() {
            if (move != null || to != null || !tables.isEmpty()) {
                if (move == null || to == null || planFile != null || alter.areGiven(this)) {
                    throw misuse("give both --move and --to, with no FILE or --alter");
                }
                return draft(new MoveFiles(Path.of(""), nameOfGroup(to), move, to, tables));
            }
            if (planFile != null && !alter.areGiven(this) && dataset == null) {
                return preview(planFile);
            }
            if (planFile == null && alter.areGiven(this)) {
                return print(alter.draft(this, dataset));
            }
            throw misuse("give either a plan FILE, or --alter");
        }

        private String nameOfGroup(String store) {
            String name = dataset == null ? store : dataset;
            Naming.PLAIN.objection("a dataset", name).ifPresent(objection -> {
                throw misuse(objection + "; give --dataset such a name");
            });
            return name;
        }

        private ExitCode draft(MoveFiles files) {
            MoveDraft draft = files.writeAndRead();
            output().note("the dataset is in " + files.ofDataset() + ", and the plan in " + files.ofPlan());
            PlanPreview preview = controllers().preview(MoveDraft.PATH, draft);
            output().result(
                            () -> PlanText.ofDraft(draft.plan(), preview)
                                    + "\nnext: switchback adopt " + files.ofDataset()
                                    + "\n      point the application at a router's SQL port, as the database "
                                    + files.dataset()
                                    + "\n      switchback start " + files.ofPlan(),
                            preview);
            return ExitCode.DONE;
        }

        private ExitCode print(AlterOptions.Drafted drafted) {
            drafted.adopt(this);
            String text = DraftText.of(drafted.plan());
            output().data(() -> text, Map.of("plan", text));
            return ExitCode.DONE;
        }

        private PlanPreview lookingAhead(PlanPreview.Request request, Path file) {
            PlanPreview preview = controllers().preview(PlanPreview.PATH, request);
            return lookAhead.isZero()
                    ? preview
                    : MisfitText.within(preview, controllers().misfits(new Misfits.Request(request, lookAhead)), file);
        }

        private ExitCode preview(Path file) {
            String next = "\nnext: switchback start " + file;
            switch (AnyPlanFile.read(file)) {
                case PlanFile read -> {
                    PlanPreview preview =
                            lookingAhead(new PlanPreview.Request(read.plan(), toSend(read.store())), file);
                    output().result(() -> PlanText.of(read.plan(), preview) + next, preview);
                }
                case IndexPlanFile read -> {
                    PlanPreview preview = controllers()
                            .preview(
                                    PlanPreview.IndexRequest.PATH,
                                    new PlanPreview.IndexRequest(read.plan(), toSend(read.store())));
                    boolean rebuild = controllers().index(read.plan().index()).isPresent();
                    output().result(() -> PlanText.of(read.plan(), rebuild, preview) + next, preview);
                }
            }
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(name = "status", description = "Show the cluster, or one migration, index or dataset.")
    static final class Status extends Verb {
        @Parameters(paramLabel = "NAME", arity = "0..1", description = "A migration, an index or a dataset.")
        private @Nullable String name;

        @Option(names = "--why", description = "Say what is being waited for, by shard, router and gate.")
        private boolean why;

        @Option(
                names = "--watch",
                description = "Show it again whenever it changes, until Ctrl-C or the migration's end.")
        private boolean watch;

        @Override
        ExitCode run() {
            if (watch) {
                StatusWatch.run(output(), this::read);
            } else {
                StatusView view = read();
                output().result(view::text, view.parts().toArray());
            }
            return ExitCode.DONE;
        }

        private StatusView read() {
            if (name == null) {
                return why ? StatusView.whyOfCluster(controllers()) : StatusView.ofCluster(controllers());
            }
            return why ? StatusView.why(controllers(), name) : StatusView.of(controllers(), name);
        }
    }

    @CommandLine.Command(name = "history", description = "Show the audit log, oldest first.")
    static final class AuditLog extends Verb {
        @Parameters(
                paramLabel = "NAME",
                arity = "0..1",
                description = "Only this migration, index, dataset, store or router.")
        private @Nullable String name;

        @Override
        ExitCode run() {
            History history = controllers().history(name);
            output().result(() -> history.entries().isEmpty() ? "no entries" : table(history), history);
            return ExitCode.DONE;
        }

        private static String table(History history) {
            TextTable table = new TextTable("#", "TIME", "ACTOR", "ACTION", "SUBJECT", "EPOCH", "DETAIL");
            for (History.Entry entry : history.entries()) {
                table.row(
                        entry.number(),
                        entry.at().truncatedTo(ChronoUnit.SECONDS),
                        entry.actor(),
                        entry.action(),
                        entry.subject(),
                        entry.epoch(),
                        entry.detail());
            }
            return table.toString();
        }
    }
}
