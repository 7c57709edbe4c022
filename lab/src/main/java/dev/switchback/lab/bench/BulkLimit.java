package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A plain bulk load on every core, of requests that were made beforehand, with no live writes and no compare. */
final class BulkLimit {
    private static final int DOCUMENTS_PER_BULK = 2500;

    private BulkLimit() {}

    static double seconds(FleetInfo fleet, Employees employees) {
        SearchServer server = SearchServer.of(fleet);
        Queue<byte[]> bulks = IntStream.range(0, Math.ceilDiv(employees.count(), DOCUMENTS_PER_BULK))
                .parallel()
                .mapToObj(bulk -> request(employees, bulk * DOCUMENTS_PER_BULK + 1))
                .collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
        try (ScratchIndex index = ScratchIndex.create(fleet);
                ExecutorService threads = Executors.newCachedThreadPool()) {
            long start = System.nanoTime();
            CompletableFuture.allOf(Stream.generate(
                                    () -> CompletableFuture.runAsync(() -> send(server, bulks), threads))
                            .limit(Runtime.getRuntime().availableProcessors())
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            long loaded = index.finish();
            double seconds = (System.nanoTime() - start) / 1e9;
            if (loaded != employees.count()) {
                throw new IllegalStateException(
                        "the bulk load stored " + loaded + " of " + employees.count() + " documents");
            }
            Bench.progress("  loaded after %.2f s".formatted(seconds));
            return seconds;
        }
    }

    private static byte[] request(Employees employees, int firstId) {
        ExpectedDocuments documents = new ExpectedDocuments(employees);
        return IntStream.rangeClosed(firstId, Math.min(employees.count(), firstId + DOCUMENTS_PER_BULK - 1))
                .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n" + documents.first(id) + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }

    private static void send(SearchServer server, Queue<byte[]> bulks) {
        for (byte[] bulk = bulks.poll(); bulk != null; bulk = bulks.poll()) {
            server.web().call("POST", "/" + ScratchIndex.NAME + "/_bulk?filter_path=errors", bulk);
        }
    }
}
