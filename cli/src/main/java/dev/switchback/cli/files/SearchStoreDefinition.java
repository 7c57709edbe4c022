package dev.switchback.cli.files;

import dev.switchback.protocol.search.SearchStoreSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * An OpenSearch cluster, as a file or the command line gives it.
 *
 * @param spec holds no passwords
 * @param hadPasswords the URLs held passwords, which were left out
 */
public record SearchStoreDefinition(SearchStoreSpec spec, boolean hadPasswords) {
    private static final String KIND = "opensearch";

    /** No message repeats the URL. All up to the last {@code @} is the user and the password, whatever that holds. */
    private static final Pattern URL =
            Pattern.compile("(?<scheme>(?i:https?))://(?:(?<user>[^:/@]*+)(?<password>:.*)?@)?"
                    + "(?<server>(?:\\[[0-9a-fA-F:.]++]|[\\w.-]++)(?::[0-9]{1,5})?(?:/[^/?#@\\s]++)*+)/?");

    private record Url(String url, boolean hadPassword) {}

    /** The definition in a store file, if that is of this kind. Fails with an {@link InvalidFileException}. */
    public static Optional<SearchStoreDefinition> read(Path path) {
        return Optional.of(StoreDefinition.definitionIn(path))
                .filter(SearchStoreDefinition::isOne)
                .map(SearchStoreDefinition::parse);
    }

    public static boolean isUrl(String typed) {
        return typed.toLowerCase(Locale.ROOT).matches("https?://.*");
    }

    /** Explains a refusal in an {@link IllegalArgumentException}. */
    public static SearchStoreDefinition of(String name, List<String> urls) {
        return ofUrls(name, urls.stream().map(SearchStoreDefinition::url).toList(), false);
    }

    /** The definition in a {@code store} field, or null where that only names a store. */
    static @Nullable SearchStoreDefinition in(YamlValue store) {
        if (store.isMapping()) {
            return parse(store);
        }
        if (store.text().contains("://")) {
            throw store.error(
                    "expected a store's name, or a definition: {name: NAME, kind: opensearch, urls: [URL, ...]}");
        }
        return null;
    }

    private static boolean isOne(YamlValue mapping) {
        return mapping.has("urls")
                || mapping.entries().stream()
                        .anyMatch(entry -> entry.key().text().equalsIgnoreCase("kind")
                                && !entry.value().isEmpty()
                                && Spelling.same(entry.value().text(), List.of(KIND))
                                        .isPresent());
    }

    private static SearchStoreDefinition parse(YamlValue mapping) {
        Fields definition = mapping.fields("name", "kind", "urls", "behind_balancer");
        definition.optional("kind").ifPresent(kind -> kind.oneOf(List.of(KIND)));
        YamlValue list = definition.required("urls");
        List<Url> urls = list.items().stream()
                .map(item -> item.parsed(SearchStoreDefinition::url))
                .toList();
        if (urls.isEmpty()) {
            throw list.error("needs at least one URL");
        }
        return ofUrls(
                definition.required("name").text(),
                urls,
                definition
                        .optional("behind_balancer")
                        .map(value -> Boolean.valueOf(value.oneOf(List.of("true", "false"))))
                        .orElse(false));
    }

    private static SearchStoreDefinition ofUrls(String name, List<Url> urls, boolean behindBalancer) {
        return new SearchStoreDefinition(
                new SearchStoreSpec(name, urls.stream().map(Url::url).distinct().toList(), behindBalancer),
                urls.stream().anyMatch(Url::hadPassword));
    }

    private static Url url(String typed) {
        Matcher parts = URL.matcher(typed);
        if (!parts.matches()) {
            throw new IllegalArgumentException("expected a URL like https://user@host:9200");
        }
        String user = Objects.requireNonNullElse(parts.group("user"), "");
        return new Url(
                parts.group("scheme").toLowerCase(Locale.ROOT) + "://" + (user.isEmpty() ? "" : user + "@")
                        + parts.group("server"),
                parts.group("password") != null);
    }
}
