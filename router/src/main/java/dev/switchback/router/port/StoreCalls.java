package dev.switchback.router.port;

import dev.switchback.router.sql.Entry;
import java.util.List;
import java.util.stream.Collectors;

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

    Entry.Alibis alibis(List<Integer> links) {
        return new Entry.Alibis(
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
        return function(links.stream().map(String::valueOf).collect(Collectors.joining(",", name + "('{", "}')")));
    }

    private String function(String call) {
        return "\"switchbacksql_" + dataset + "\"." + call;
    }
}
