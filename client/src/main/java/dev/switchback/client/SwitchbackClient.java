package dev.switchback.client;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Trust;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The routers of one cluster. It is safe to share between threads, and one is enough for a process. */
public final class SwitchbackClient {
    private final Routers routers;

    private SwitchbackClient(Routers routers) {
        this.routers = routers;
    }

    public static Builder builder() {
        return new Builder();
    }

    /** Makes no call, so a dataset that does not exist shows only when it is used. */
    public Dataset dataset(String name) {
        return new Dataset(routers, name);
    }

    /** Makes no call, so an index that does not exist shows only when it is searched. */
    public SearchIndex index(String name) {
        return new SearchIndex(routers, name);
    }

    /** Needs {@link #routers} and {@link #token}. */
    public static final class Builder {
        private List<URI> routers = List.of();
        private String token = "";
        private @Nullable Trust trust;
        private Duration retryFor = Duration.ofSeconds(5);
        // A router retries for 5 s, and then gives a write 8 s. Its answer says more than our own timeout would.
        private Duration timeout = Duration.ofSeconds(15);

        private Builder() {}

        public Builder routers(List<URI> urls) {
            for (URI url : urls) {
                if (url.getHost() == null || !String.valueOf(url.getScheme()).matches("(?i)https?")) {
                    throw new IllegalArgumentException(
                            "a router's URL is https://host:port or http://host:port, not " + url);
                }
            }
            routers = List.copyOf(urls);
            return this;
        }

        /** White space around it, such as a token file's last line break, is ignored. */
        public Builder token(String secret) {
            token = secret.strip();
            return this;
        }

        /** The PEM file of the authority that signed the routers' certificates. By default the JVM's are trusted. */
        public Builder trust(Path authorities) {
            try {
                trust = Trust.in(authorities);
            } catch (ProblemException unusable) {
                throw new IllegalArgumentException(unusable.getMessage(), unusable);
            }
            return this;
        }

        /** For how long a request that is safe to repeat is tried again. */
        public Builder retryFor(Duration duration) {
            retryFor = duration;
            return this;
        }

        /** For one router's answer. */
        public Builder timeout(Duration duration) {
            timeout = duration;
            return this;
        }

        public SwitchbackClient build() {
            if (routers.isEmpty() || token.isEmpty()) {
                throw new IllegalStateException("a client needs at least one router, and a token");
            }
            return new SwitchbackClient(new Routers(routers, token, retryFor, timeout, trust));
        }
    }
}
