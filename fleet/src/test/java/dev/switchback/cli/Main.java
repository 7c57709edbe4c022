package dev.switchback.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Stands in for every kind of node, under the name that the fleet launches, because the real command depends on this
 * module. It notes what happens to it in the file {@code events} of the fleet's folder.
 */
public final class Main {
    private Main() {}

    public static void main(String[] arguments) throws IOException {
        List<String> words = List.of(arguments);
        UnaryOperator<String> option = flag -> words.get(words.indexOf(flag) + 1);
        String name = option.apply("--name");
        Path events = Path.of(option.apply("--token-file")).resolveSibling("events");
        if (Files.exists(events.resolveSibling(name + ".broken"))) {
            throw new IllegalStateException("this node is broken");
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> note(events, "stopped " + name)));
        URI listen = URI.create(option.apply("--listen"));
        HttpServer server = HttpServer.create(new InetSocketAddress(listen.getHost(), listen.getPort()), 0);
        server.createContext("/readyz", exchange -> {
            if (Files.exists(events.resolveSibling(name + ".unready"))) {
                exchange.sendResponseHeaders(503, -1);
                exchange.close();
            } else {
                reply(exchange, new Done());
            }
        });
        server.createContext(CommandRequest.PATH, exchange -> {
            note(
                    events,
                    Json.text(Json.read(exchange.getRequestBody().readAllBytes(), CommandRequest.class)
                            .command()));
            reply(exchange, new CommandReply(true, "done", Epoch.NONE));
        });
        note(events, "started " + name + (words.contains("--near") ? " near " + option.apply("--near") : ""));
        if (words.contains("--sql-listen")) {
            note(events, name + " takes SQL at " + option.apply("--sql-listen"));
        }
        server.start();
    }

    private static void reply(HttpExchange exchange, Object message) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(Json.bytes(message));
        }
    }

    private static void note(Path events, String line) {
        try {
            Files.writeString(events, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
