package dev.switchback.controller.decide;

import dev.switchback.core.decision.Input;
import dev.switchback.protocol.Epoch;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers routers' confirmations while one batch is being committed, and sends them as the next. */
public final class Confirmations {
    private static final Logger LOG = LoggerFactory.getLogger(Confirmations.class);

    private final Quorum quorum;
    private Map<String, Map<String, Epoch>> gathered = new HashMap<>();

    public Confirmations(Quorum quorum) {
        this.quorum = quorum;
    }

    public synchronized void add(String router, Map<String, Epoch> confirmed) {
        gathered.put(router, confirmed);
        notifyAll();
    }

    /** Runs until interrupted. */
    public void run() {
        try {
            while (true) {
                try {
                    quorum.decide(new Input.Confirm(nextBatch()), null);
                } catch (RuntimeException failure) {
                    LOG.debug(
                            "confirmations were not committed; each router repeats its own in its next watch", failure);
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized Map<String, Map<String, Epoch>> nextBatch() throws InterruptedException {
        while (gathered.isEmpty()) {
            wait();
        }
        Map<String, Map<String, Epoch>> batch = gathered;
        gathered = new HashMap<>();
        return batch;
    }
}
