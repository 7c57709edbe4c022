package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The tables as the present functions serve them, whatever flaws or other keys they have come to have. */
record ServedTables(Session session, DatasetShard datasetShard, Installed installed) {
    /** Each release compares a table's rows with those that it should hold in a line that names the table and its identity. */
    private static final Pattern COMPARISON =
            Pattern.compile("LATERAL \\(SELECT \\* FROM (.+?) t WHERE .* h USING \\((.*)\\)$", Pattern.MULTILINE);

    private static final Pattern QUOTED_NAME = Pattern.compile("(\"[^\"]*\")++");

    /** Only those that differ from the catalog's. {@code first} takes back any other changes. */
    List<Table> differing(UnaryOperator<Table> first) {
        Map<String, List<String>> identities = identities();
        List<Table> differing = new ArrayList<>();
        for (Table present : Table.findAll(session, installed.tables())) {
            String view = PinnedViews.find(
                            session,
                            datasetShard.names().code(),
                            String.valueOf(installed.tables().indexOf(present.name())))
                    .orElse(present.name());
            List<String> identity = identities.getOrDefault(view, identities.get(present.name()));
            Table served = first.apply(present).tolerated();
            if (identity != null) {
                served = served.identifiedBy(
                        identity, datasetShard.slicing().keyColumns().size());
            }
            if (!served.equals(present)) {
                differing.add(served);
            }
        }
        return differing;
    }

    private Map<String, List<String>> identities() {
        return session.texts(datasetShard.names().template().render("shard/changes#function_texts")).stream()
                .flatMap(text -> COMPARISON.matcher(text).results())
                .collect(Collectors.toMap(
                        found -> found.group(1),
                        found -> QUOTED_NAME
                                .matcher(found.group(2))
                                .results()
                                .map(name -> Table.spelled(name.group()))
                                .toList(),
                        (one, _) -> one));
    }
}
