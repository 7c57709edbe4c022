package dev.switchback.protocol.access;

import java.util.List;

/** Those on the roll that may not know the tokens as they are, by {@code GET} on {@link #PATH}. It waits a few seconds for none to be left. */
public record UnconfirmedRouters(List<String> routers) {
    public static final String PATH = "/v1/tokens/unconfirmed";
}
