package dev.switchback.router.port;

import dev.switchback.router.sql.Entry;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The calls of a dataset's functions that the port makes in a client's session. The names of datasets and stores need no escaping. */
record StoreCalls(String dataset) {

    String enter(String store, int shard) {
        return "SELECT * FROM " + function("enter('" + store + "', " + shard + ")");
    }

    String warm() {
        return "SELECT " + function("warm()");
    }

    String unsettled(List<Integer> links) {
        return ofLinks("unsettled", links);
    }

    /** See {@link Entry#seenUnsettled}. */
    String seenUnsettled(List<Integer> links, int namedRows) {
        String inGeneral = onLinks("has_seen_unsettled", links);
        if (namedRows == 0) {
            return inGeneral;
        }
        String row = function(
                "is_settled_row(" + arrayOf(links)
                        + ", pg_catalog.to_regclass($%d), $%d, $%d, pg_catalog.string_to_array($%d, ','), $%d::pg_catalog.text::pg_catalog.bool)");
        return IntStream.range(0, namedRows)
                .map(place -> 5 * place)
                .mapToObj(last -> row.formatted(last + 1, last + 2, last + 3, last + 4, last + 5))
                .collect(Collectors.joining(" AND ", "CASE WHEN ", " THEN false ELSE " + inGeneral + " END"));
    }

    Entry.ReadChecks readChecks(List<Integer> links) {
        return new Entry.ReadChecks(
                onLinks("met_unsettled_table", links),
                function("keep_spots()"),
                onLinks("met_unsettled_row", links),
                function("may_have_effect($1)"));
    }

    String outwaitOrphans(List<Integer> links) {
        return ofLinks("outwait_orphans", links);
    }

    String requireNoOrphans(List<Integer> links) {
        return ofLinks("require_no_orphans", links);
    }

    String copiesRead(List<String> datasets) {
        return "SELECT "
                + function("copies_read('{"
                        + datasets.stream().map(name -> '"' + name + '"').collect(Collectors.joining(",")) + "}')");
    }

    String typeNumbers() {
        return "SELECT " + function("type_numbers()");
    }

    String beforeCommit() {
        return "SELECT " + function("before_commit()");
    }

    String beforeCommitNotifying() {
        return beforeCommit() + " FROM " + function("note_notifying()") + " noted";
    }

    Entry.AroundProcedure aroundProcedure() {
        return new Entry.AroundProcedure(
                "SELECT " + function("before_commits()"), "SELECT " + function("after_commits($1)"));
    }

    String seal(long gaps) {
        return "SELECT * FROM " + function("seal(" + gaps + ", $1)");
    }

    String sealNotifying(long gaps) {
        return "SELECT sealed.* FROM " + function("note_notifying()") + " noted, " + function("seal(" + gaps + ", $1)")
                + " sealed";
    }

    String awaitStandbys() {
        return "SELECT " + function("await_standbys()");
    }

    String doubt(long transaction) {
        return "SELECT " + function("doubt(" + transaction + ")");
    }

    List<String> keepLocks() {
        return List.of("SET LOCAL statement_timeout = 0", "SELECT " + function("keep_locks()"));
    }

    String unseal() {
        return "SELECT " + function("unseal()");
    }

    private String ofLinks(String name, List<Integer> links) {
        return "SELECT " + onLinks(name, links);
    }

    private String onLinks(String name, List<Integer> links) {
        return function(name + "(" + arrayOf(links) + ")");
    }

    private static String arrayOf(List<Integer> links) {
        return links.stream().map(String::valueOf).collect(Collectors.joining(",", "'{", "}'"));
    }

    private String function(String call) {
        return "\"switchbacksql_" + dataset + "\"." + call;
    }
}
