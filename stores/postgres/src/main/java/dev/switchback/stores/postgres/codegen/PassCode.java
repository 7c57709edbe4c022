package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.api.Ranges.Pass;
import dev.switchback.stores.postgres.sql.Scope;

/** Fills in pass.sql for one split, link or layout of an index. */
public record PassCode(Scope scope) {
    private static final String BY_FINGERPRINT = "verdict_fingerprint = round_fingerprint";

    public static PassCode ofSplit(Scope names) {
        return new PassCode(inOneStore(names, names.get("state"), "mirror")
                .with("own", true)
                .with("ownerColumn", "")
                .with("ownerValue", "")
                .with("verdict", BY_FINGERPRINT));
    }

    /** {@code link} is an expression. */
    public static PassCode ofLink(Scope names, Object link) {
        return new PassCode(ownedBy(tables(names, names.get("move"), "links"), "link", link)
                .with("readmit", "l.readmit")
                .with("reconciling", "l.reconciling")
                .with("verdict", BY_FINGERPRINT));
    }

    /** {@code layout} is an expression. */
    public static PassCode ofIndex(Scope names, Object layout) {
        return new PassCode(ownedBy(inOneStore(names, names.get("feed"), "layouts"), "layout", layout)
                .with("verdict", "verdict_mark = round_mark, verdict_horizon = round_horizon"));
    }

    /** Adds the statements that a kind's functions are made of. A verdict goes only to a round that is {@code meant}. */
    public Scope withStatements(String meant) {
        return scope.with("survey", scope.render("codegen/pass#survey"))
                .with("divide", scope.render("codegen/pass#divide"))
                .with("claimToCopy", of(Pass.COPY).render("codegen/pass#claim"))
                .with("claimToVerify", of(Pass.VERIFY).render("codegen/pass#claim"))
                .with("advanceCopy", advance(Pass.COPY, ""))
                .with("advanceVerification", advance(Pass.VERIFY, ""))
                .with("restartRound", scope.render("codegen/pass#restart_round"))
                .with("finishRound", scope.with("meant", meant).render("codegen/pass#finish_round"));
    }

    /** It reads the root table, so it needs a blueprint's scope. */
    String endLastRange() {
        return scope.render("codegen/pass#end_last_range");
    }

    public String unfinished(Pass pass) {
        return of(pass).render("codegen/pass#unfinished");
    }

    /** {@code chunk} is a FROM clause that gives {@code _id, _from, _ends, _passed}, unless those are variables. */
    public String advance(Pass pass, String chunk) {
        return of(pass).with("chunk", chunk).render("codegen/pass#advance");
    }

    public String totals() {
        return scope.render("codegen/pass#totals");
    }

    private Scope of(Pass pass) {
        Scope named = scope.with("progress", pass == Pass.COPY ? "copied" : "verified");
        return named.with("due", named.render("codegen/pass#due"));
    }

    private static Scope inOneStore(Scope names, String schema, String rounds) {
        return tables(names, schema, rounds).with("readmit", 0).with("reconciling", false);
    }

    private static Scope tables(Scope names, String schema, String rounds) {
        return names.with("ranges", schema + ".ranges").with("rounds", schema + "." + rounds);
    }

    private static Scope ownedBy(Scope tables, String column, Object value) {
        return tables.with("own", column + " = " + value)
                .with("ownerColumn", column + ", ")
                .with("ownerValue", value + ", ");
    }
}
