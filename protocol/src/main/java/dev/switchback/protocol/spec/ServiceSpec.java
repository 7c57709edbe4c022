package dev.switchback.protocol.spec;

import java.util.Map;

/**
 * An HTTP path that routers send to whichever backend has the authority for the key in it.
 *
 * @param path a prefix, in which one whole segment is {@link #KEY}: the value of the dataset's placement column
 * @param backends for each store's name, the base URL of the program that works on that store
 */
public record ServiceSpec(String name, String dataset, String path, Map<String, String> backends) {
    public static final String KEY = "{key}";
}
