package dev.switchback.lab.scenarios;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.Resources;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import tools.jackson.databind.JsonNode;

/** A real Prometheus on the example's configuration and rules, which scrapes a fleet every second. */
final class Prometheus implements AutoCloseable {
    private final String address = Programs.freeAddress();
    private final Process process;

    Prometheus(FleetInfo fleet, Path folder) throws IOException {
        Files.writeString(folder.resolve("alerts.yml"), Resources.example("monitoring/alerts.yml"));
        Path config = Files.writeString(
                folder.resolve("prometheus.yml"),
                Resources.example("monitoring/prometheus.yml")
                        .replace("15s", "1s")
                        .replace("[\"127.0.0.1:7400\"]", targets(fleet.controllers()))
                        .replace("[\"127.0.0.1:7410\"]", targets(fleet.routers()))
                        .replace("[\"127.0.0.1:7420\"]", targets(fleet.agents())));
        process = new ProcessBuilder(
                        Programs.find("prometheus"),
                        "--config.file=" + config,
                        "--storage.tsdb.path=" + folder.resolve("data"),
                        "--web.listen-address=" + address,
                        "--log.level=warn")
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
    }

    /** The greatest value in the last ten minutes of each series that the query has given. Empty while it starts. */
    List<Double> seen(String query) {
        long now = System.currentTimeMillis() / 1000;
        URI url = URI.create("http://%s/api/v1/query_range?start=%d&end=%d&step=1&query=%s"
                .formatted(address, now - 600, now, URLEncoder.encode(query, StandardCharsets.UTF_8)));
        try {
            Records.Reply reply = Records.send(HttpRequest.newBuilder(url)).join();
            JsonNode series = reply.status() == 503
                    ? Json.MAPPER.createArrayNode()
                    : reply.expect(200).json().at("/data/result");
            return series.valueStream()
                    .map(each -> each.path("values")
                            .valueStream()
                            .mapToDouble(
                                    point -> Double.parseDouble(point.get(1).asString()))
                            .filter(value -> !Double.isNaN(value))
                            .max())
                    .flatMap(greatest -> greatest.stream().boxed())
                    .toList();
        } catch (CompletionException notListeningYet) {
            return List.of();
        }
    }

    void awaitSeen(String query) {
        Scenario.await(query + " has a value", () -> !seen(query).isEmpty());
    }

    private static String targets(List<String> nodes) {
        return Json.text(
                nodes.stream().map(node -> URI.create(node).getAuthority()).toList());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
