package dev.switchback.router.sql;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * A shard's database, as the port logs in to it with the client's own role and password.
 *
 * @param name for messages, such as {@code main-2}
 * @param enterSql one statement, run outside any transaction, that gives one row of text columns, or none if the store is closed
 * @param typeNames the qualified name of each of the user's types, by its OID in this database. It is a view, which each
 *     {@link Database#entered} brings up to date.
 */
public record Destination(String name, Server server, String enterSql, Map<Integer, String> typeNames) {
    /**
     * A session keeps its connection for as long as its host and database are still here.
     *
     * @param hosts tried in order, until one takes writes
     * @param sslMode as libpq knows it, or empty if nobody chose one
     * @param rootCertificate a PEM file on the router's machine, or empty for Java's own authorities
     */
    public record Server(List<Host> hosts, String database, String sslMode, String rootCertificate) {
        /** Whether the two can lead to one database, as a shard's addresses do before and after a standby is added. */
        public boolean overlaps(Server other) {
            return database.equals(other.database) && !Collections.disjoint(hosts, other.hosts);
        }
    }

    public record Host(String name, int port) {}
}
