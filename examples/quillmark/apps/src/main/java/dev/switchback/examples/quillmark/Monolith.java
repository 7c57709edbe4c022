package dev.switchback.examples.quillmark;

import dev.switchback.client.SwitchbackDataSource;
import java.io.IOException;
import java.util.List;
import javax.sql.DataSource;

/** Employees and their leave, on the sharded store {@code main}. */
public final class Monolith {
    private static final String EMPLOYEE = "/employees/(\\d{1,18})";

    private Monolith() {}

    public static void main(String[] arguments) throws IOException {
        List<DataSource> shards = Environment.pools("DATABASE_URLS");
        Web web = new Web();

        // The employees stay in this store, so their SQL goes straight to the shard.
        web.on(
                "GET",
                EMPLOYEE,
                request -> Sql.reply(
                        shardOf(request.id(1), shards),
                        200,
                        "SELECT json_build_object('id', id, 'name', name) FROM employees WHERE id = ?",
                        request.id(1)));
        web.on(
                "PUT",
                EMPLOYEE,
                request -> Sql.reply(shardOf(request.id(1), shards), 200, """
                INSERT INTO employees (id, name) VALUES (?, ?::json ->> 'name')
                ON CONFLICT (id) DO UPDATE SET name = excluded.name
                RETURNING json_build_object('id', id, 'name', name)""", request.id(1), request.body()));

        LeaveApi.serve(
                web,
                SwitchbackDataSource.builder(Environment.client(), LeaveApi.DATASET)
                        .store("main", Environment.pools("LEAVE_URLS"))
                        .build());
        web.listen(Environment.port());
    }

    private static DataSource shardOf(long employee, List<DataSource> shards) {
        return shards.get(Math.floorMod(employee, shards.size()));
    }
}
