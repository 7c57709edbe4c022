package dev.switchback.stores.postgres;

/** The version of feed.sql's schema. A new schema is made at the first format, and brought up like an old one. */
final class FeedFormat {
    static final int FIRST = 1;
    private static final int CURRENT = 2;

    private FeedFormat() {}

    /** Fails on a format from a later release. It takes part in the session's transaction, if there is one. */
    static void upgrade(Session session, Names names) {
        Scope scope = names.scope();
        if (session.number(scope.fill("SELECT format FROM ${feed}.format")) == FIRST) {
            session.execute(scope.with("versionsName", Sql.literal(names.state() + ".versions"))
                    .render("feed_rounds#to_format_2"));
        }
        Installed.requireFormat(session, names.feed(), "format", CURRENT);
    }
}
