package dev.switchback.stores.postgres;

/**
 * What must suit, or differ, between the databases of a move.
 *
 * @param identity equal only for two connections to one database
 * @param collation the default one
 * @param release the server's major version
 */
record DatabaseTraits(String identity, String encoding, String collation, String collationVersion, int release) {
    static DatabaseTraits read(Session session) {
        return session.records(new Scope().render("survey#database"), DatabaseTraits.class)
                .getFirst();
    }
}
