package dev.switchback.stores.postgres;

/** What the DataSource wrapper of the last release sends, which must work until cutover. */
final class EarlierWrapper {
    static final String BEGIN = "SELECT switchbacksql_" + Fixtures.DATASET + ".begin(NULL)";

    private EarlierWrapper() {}
}
