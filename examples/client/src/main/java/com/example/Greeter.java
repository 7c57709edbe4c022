package com.example;

import dev.switchback.client.Key;
import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Writes one of Quillmark's employees through a router, and reads her by SQL.
 * Arguments: ROUTER TOKEN_FILE JDBC_URL..., with one URL on the router's SQL port for each shard. */
public final class Greeter {
    private Greeter() {}

    public static void main(String[] args) throws Exception {
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(List.of(URI.create(args[0])))
                .token(Files.readString(Path.of(args[1])))
                .build();
        client.dataset("employees").put(Key.of(5001), "{\"name\": \"Ann\", \"pay_history\": []}");

        SwitchbackDataSource employees = SwitchbackDataSource.builder(client, "employees")
                .store("main", List.of(args).stream().skip(2).map(Greeter::shard).toList())
                .build();
        try (Connection connection = employees.getConnection(5001);
                Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery("SELECT name FROM employees WHERE id = 5001")) {
            row.next();
            System.out.println("Hello, " + row.getString(1));
        }
    }

    private static DataSource shard(String url) {
        PGSimpleDataSource shard = new PGSimpleDataSource();
        shard.setUrl(url);
        return shard;
    }
}
