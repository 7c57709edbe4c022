package dev.switchback.lab.load;

import java.io.IOException;
import java.net.ConnectException;
import java.util.List;
import java.util.SplittableRandom;

/** Chooses each request's router. Once it is on, a request that cannot connect tries one other, as behind a load balancer. */
final class Balancer {
    interface Attempt<R, T> {
        T on(R router) throws IOException, InterruptedException;
    }

    private volatile boolean on;

    void turnOn() {
        on = true;
    }

    /** The routers to try, in order. */
    <R> List<R> choose(List<R> routers, SplittableRandom random) {
        int first = random.nextInt(routers.size());
        if (!on) {
            return List.of(routers.get(first));
        }
        int second = (first + 1 + random.nextInt(Math.max(1, routers.size() - 1))) % routers.size();
        return List.of(routers.get(first), routers.get(second));
    }

    static <R, T> T firstThatConnects(List<R> chosen, Attempt<R, T> attempt) throws IOException, InterruptedException {
        try {
            return attempt.on(chosen.getFirst());
        } catch (ConnectException refused) {
            if (chosen.size() == 1) {
                throw refused;
            }
            return attempt.on(chosen.getLast());
        }
    }
}
