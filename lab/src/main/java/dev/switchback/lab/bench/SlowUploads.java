package dev.switchback.lab.bench;

import dev.switchback.lab.data.Web;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Large writes beside clients whose own large bodies have stalled on the way. */
final class SlowUploads {
    private static final String PATH = "/v1/datasets/notes/records/";
    private static final int BODY_BYTES = 4_000_000;
    private static final int SENT_BYTES = 3_600_000;
    private static final int WRITES = 5;
    private static final Duration STALLED_FOR = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Web router;

    SlowUploads(CostFleet fleet) {
        fleet.rig().shards().execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
        String file =
                "{dataset: notes, store: main, placement: {column: id, rule: modulo}, tables: {notes: {record_key: id}}}";
        fleet.command("adopt", fleet.rig().file("notes.yaml", file), "--wait");
        router = fleet.router();
    }

    double shareServedBeside(int uploads) throws IOException {
        byte[] body = ("{\"body\":\"" + "x".repeat(BODY_BYTES) + "\"}").getBytes(StandardCharsets.UTF_8);
        String head = "PUT %s0 HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(PATH, router.token(), body.length);
        URI url = URI.create(router.url());
        List<Socket> stalled = new ArrayList<>();
        try {
            while (stalled.size() < uploads) {
                stalled.add(new Socket(url.getHost(), url.getPort()));
                stalled.getLast().getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
                stalled.getLast().getOutputStream().write(body, 0, SENT_BYTES);
            }
            Waiting.sleep(STALLED_FOR);
            int served = 0;
            for (int key = 1; key <= WRITES; key++) {
                served += router.send("PUT", PATH + key, body, PATIENCE).statusCode() / 100 == 2 ? 1 : 0;
            }
            return (double) served / WRITES;
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }
}
