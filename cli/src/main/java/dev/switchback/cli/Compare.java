package dev.switchback.cli;

import dev.switchback.cli.files.QueryFile;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.IndexSummary;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** Lets an operator judge a rebuilt index before cutover. Differences are its purpose, so they are no failure. */
@CommandLine.Command(name = "compare", description = "Run queries on both layouts of an index, and show what differs.")
final class Compare extends Verb {
    private static final int DEFAULT_TOP = 10;
    private static final int MAX_TOP = 10_000;

    @Parameters(index = "0", paramLabel = "NAME", description = "The migration that rebuilds an index.")
    private String name;

    @Parameters(
            index = "1",
            paramLabel = "FILE",
            description = "Search bodies: one JSON object a line, or a YAML or JSON list. Each may have a name.")
    private Path file;

    @Option(
            names = "--top",
            paramLabel = "N",
            description = "How many hits of each query to compare. The default is its size, or 10.")
    private @Nullable Integer top;

    record Summary(
            int queries,
            long same,
            long tiesDiffer,
            long ranksDiffer,
            long aggregationsDiffer,
            long hitsDiffer,
            long failed) {}

    record Result(String index, String oldLayout, String newLayout, List<Comparison> queries, Summary summary) {}

    @Override
    ExitCode run() {
        if (top != null && (top < 1 || top > MAX_TOP)) {
            throw misuse("--top takes a number from 1 to " + MAX_TOP);
        }
        List<QueryFile.Query> queries = QueryFile.read(file);
        IndexSummary index = rebuilding();
        String old = index.layouts().getFirst().name();
        String rebuilt = index.layouts().getLast().name();
        List<Comparison> compared = new ArrayList<>();
        try (RoutedSearches searches = new RoutedSearches(
                controllers().status().routers(), root().cluster().token(), root().trust(), index.name())) {
            for (QueryFile.Query query : queries) {
                output().progress("comparing", "comparing " + (compared.size() + 1) + " of " + queries.size());
                String body = forRanks(query.body()).toString();
                compared.add(Comparison.of(query.name(), searches.ask(old, body), searches.ask(rebuilt, body)));
            }
        }
        Result result = new Result(index.name(), old, rebuilt, compared, summary(compared));
        output().result(() -> text(result), result);
        return result.summary().failed() == 0 ? ExitCode.DONE : ExitCode.ERROR;
    }

    private IndexSummary rebuilding() {
        IndexSummary index = controllers().status(name).index();
        if (index == null) {
            throw ProblemException.refused(
                    "not_an_index",
                    name + " is not a migration of a search index",
                    "compare tables with: switchback verify " + name);
        }
        String migration = index.migration();
        if (migration == null || index.layouts().size() < 2 || !(name.equals(migration) || name.equals(index.name()))) {
            throw ProblemException.refused(
                    "one_layout",
                    name + " does not have two layouts of index " + index.name() + " attached",
                    "start a plan that rebuilds the index");
        }
        MigrationStatus.Phase phase = controllers().status(migration).phase();
        if (phase == MigrationStatus.Phase.EXPAND || phase == MigrationStatus.Phase.BACKFILL) {
            throw ProblemException.refused(
                    "not_copied",
                    "the copy of " + migration + " has not finished, so its layout lacks documents",
                    "run: switchback status " + migration);
        }
        return index;
    }

    /** Totals are exact, and no document's content is fetched. */
    private ObjectNode forRanks(ObjectNode body) {
        if (top != null || !body.has("size")) {
            body.put("size", Objects.requireNonNullElse(top, DEFAULT_TOP));
        }
        return body.put("track_total_hits", true).put("_source", false);
    }

    private static Summary summary(List<Comparison> compared) {
        Map<Comparison.Verdict, Long> counts =
                compared.stream().collect(Collectors.groupingBy(Comparison::verdict, Collectors.counting()));
        return new Summary(
                compared.size(),
                counts.getOrDefault(Comparison.Verdict.SAME, 0L),
                counts.getOrDefault(Comparison.Verdict.TIES_DIFFER, 0L),
                counts.getOrDefault(Comparison.Verdict.RANKS_DIFFER, 0L),
                counts.getOrDefault(Comparison.Verdict.AGGREGATIONS_DIFFER, 0L),
                counts.getOrDefault(Comparison.Verdict.HITS_DIFFER, 0L),
                counts.getOrDefault(Comparison.Verdict.FAILED, 0L));
    }

    private static String text(Result result) {
        Summary summary = result.summary();
        return "index " + result.index() + ": old is layout " + result.oldLayout() + ", new is layout "
                + result.newLayout() + "\n\n"
                + result.queries().stream().map(Comparison::text).collect(Collectors.joining())
                + "\n" + summary.queries() + (summary.queries() == 1 ? " query: " : " queries: ") + summary.same()
                + " same, "
                + summary.hitsDiffer() + " with other hits, " + summary.ranksDiffer() + " with other ranks only"
                + (summary.aggregationsDiffer() == 0
                        ? ""
                        : ", " + summary.aggregationsDiffer() + " with other aggregations")
                + (summary.tiesDiffer() == 0 ? "" : ", " + summary.tiesDiffer() + " with other ties only")
                + (summary.failed() == 0 ? "" : ", " + summary.failed() + " failed");
    }
}
