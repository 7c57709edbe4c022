package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.stores.api.Ranges.Pass;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in pass.sql for one split, link or layout of an index. */
public record PassCode(SqlTemplate template) {
    private static final String BY_FINGERPRINT = "verdict_fingerprint = round_fingerprint";

    public static PassCode ofSplit(SqlTemplate names) {
        return new PassCode(inOneStore(names, names.get("state"), "mirror")
                .with("own", true)
                .with("ownerColumn", "")
                .with("ownerValue", "")
                .with("verdict", BY_FINGERPRINT));
    }

    /** {@code link} is an expression. */
    public static PassCode ofLink(SqlTemplate names, Object link) {
        return new PassCode(ownedBy(tables(names, names.get("move"), "links"), "link", link)
                .with("readmit", "l.readmit")
                .with("reconciling", "l.reconciling")
                .with("verdict", BY_FINGERPRINT));
    }

    /** {@code layout} is an expression. */
    public static PassCode ofIndex(SqlTemplate names, Object layout) {
        return new PassCode(ownedBy(inOneStore(names, names.get("feed"), "layouts"), "layout", layout)
                .with("verdict", "verdict_mark = round_mark, verdict_horizon = round_horizon"));
    }

    /** Adds the statements that a kind's functions are made of. A verdict goes only to a round that is {@code meant}. */
    public SqlTemplate withStatements(String meant) {
        return template.with("survey", template.render("codegen/record/pass#survey"))
                .with("divide", template.render("codegen/record/pass#divide"))
                .with("claimToCopy", of(Pass.COPY).render("codegen/record/pass#claim"))
                .with("claimToVerify", of(Pass.VERIFY).render("codegen/record/pass#claim"))
                .with("advanceCopy", advance(Pass.COPY, ""))
                .with("advanceVerification", advance(Pass.VERIFY, ""))
                .with("restartRound", template.render("codegen/record/pass#restart_round"))
                .with("finishRound", template.with("meant", meant).render("codegen/record/pass#finish_round"));
    }

    /** It reads the root table, so it needs a blueprint's scope. */
    public String endLastRange() {
        return template.render("codegen/record/pass#end_last_range");
    }

    public String unfinished(Pass pass) {
        return of(pass).render("codegen/record/pass#unfinished");
    }

    /** {@code chunk} is a FROM clause that gives {@code _id, _from, _ends, _passed}, unless those are variables. */
    public String advance(Pass pass, String chunk) {
        return of(pass).with("chunk", chunk).render("codegen/record/pass#advance");
    }

    public String totals() {
        return template.render("codegen/record/pass#totals");
    }

    private SqlTemplate of(Pass pass) {
        SqlTemplate named = template.with("progress", pass == Pass.COPY ? "copied" : "verified");
        return named.with("due", named.render("codegen/record/pass#due"));
    }

    private static SqlTemplate inOneStore(SqlTemplate names, String schema, String rounds) {
        return tables(names, schema, rounds).with("readmit", 0).with("reconciling", false);
    }

    private static SqlTemplate tables(SqlTemplate names, String schema, String rounds) {
        return names.with("ranges", schema + ".ranges").with("rounds", schema + "." + rounds);
    }

    private static SqlTemplate ownedBy(SqlTemplate tables, String column, Object value) {
        return tables.with("own", column + " = " + value)
                .with("ownerColumn", column + ", ")
                .with("ownerValue", value + ", ");
    }
}
