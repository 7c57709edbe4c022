package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;

/** The tables that a moving group's authority has gained since the last amendment. move_outsiders.sql has the functions. */
public record NewTables(Session session, Names names) {

    /** Guards and copies what has been made or changed past the port. */
    public void tend(boolean shapeChanged) {
        for (String table :
                session.texts(names.template().fill("SELECT ${code}.untended_newcomers(?)"), shapeChanged)) {
            session.texts(names.template().fill("SELECT ${code}.tend_newcomer(?::oid)"), table);
        }
    }
}
