package dev.switchback.cli.files;

import dev.switchback.protocol.spec.StoreSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A store's shards, as a file or the command line gives them.
 *
 * @param spec holds no passwords
 * @param hadPasswords the URLs held passwords, which were left out
 */
public record StoreDefinition(StoreSpec spec, boolean hadPasswords) {

    /** A store file is a definition, alone or under {@code store}. Fails with an {@link InvalidFileException}. */
    public static StoreDefinition read(Path path) {
        return parse(definitionIn(path));
    }

    static YamlValue definitionIn(Path path) {
        YamlValue document = YamlFile.read(path);
        return document.has("store") ? document.fields("store").required("store") : document;
    }

    /** Explains a refusal in an {@link IllegalArgumentException}. */
    public static StoreDefinition of(String name, List<String> urls) {
        return ofShards(name, urls.stream().map(RedactedUrl::parse).toList());
    }

    /** The definition in a {@code store} field, or null where that only names a store. */
    static @Nullable StoreDefinition in(YamlValue store) {
        if (store.isMapping()) {
            return parse(store);
        }
        if (store.text().contains("://")) {
            throw store.error("expected a store's name, or a definition: {name: NAME, shards: [URL, ...]}");
        }
        return null;
    }

    private static StoreDefinition parse(YamlValue mapping) {
        Fields definition = mapping.fields("name", "kind", "shards");
        definition.optional("kind").ifPresent(kind -> kind.oneOf(List.of("postgres", "postgresql")));
        return ofShards(definition.required("name").text(), shards(definition.required("shards")));
    }

    private static StoreDefinition ofShards(String name, List<RedactedUrl> shards) {
        return new StoreDefinition(
                new StoreSpec(name, shards.stream().map(RedactedUrl::url).toList()),
                shards.stream().anyMatch(RedactedUrl::hadPassword));
    }

    private static List<RedactedUrl> shards(YamlValue list) {
        List<RedactedUrl> shards = new ArrayList<>();
        Set<String> seen = new HashSet<>();
        for (YamlValue item : list.items()) {
            RedactedUrl shard = item.parsed(RedactedUrl::parse);
            if (!seen.add(shard.url())) {
                throw item.error("this shard is listed twice");
            }
            shards.add(shard);
        }
        if (shards.isEmpty()) {
            throw list.error("needs at least one URL");
        }
        return shards;
    }
}
