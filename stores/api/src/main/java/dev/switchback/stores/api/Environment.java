package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import java.lang.module.ModuleDescriptor.Version;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard gives its sessions and a move does not carry, so that both stores must have it already.
 *
 * @param name takes the place of {@code {name}} in advice
 * @param traits by subject, in the order in which their advice can be followed
 * @param varying subjects on which the old shards differ among themselves, so that any value will do
 */
public record Environment(String name, Map<String, Trait> traits, Set<String> varying) {
    /** The code of a trait whose value is a digest of rows or of a sequence. */
    public static final String UNCARRIED_DATA = "extension_rows";

    /** Of a shard that was not described. It differs from none. */
    public static final Environment NONE = of("", List.of());

    private static final Pattern SIDE = Pattern.compile("\\b(new|old)(?= (store|shard|one)\\b)");

    /**
     * One thing that a shard has.
     *
     * @param subject in words, which are the same in both stores
     * @param binding it is compared if either store says so
     * @param within it counts only if the old store has these subjects, and the new one has them or must get them
     * @param otherwise the subject whose value holds in a store that lacks this one
     * @param toGive advice, in which {@code {value}} is the old store's. With none, the new store may lack it.
     * @param toTake with none, the new store may have it alone
     * @param orLater the value is a version, and the new store may have a later one
     */
    public record Trait(
            String code,
            String subject,
            String value,
            boolean binding,
            List<String> within,
            @Nullable String otherwise,
            @Nullable String toGive,
            @Nullable String toTake,
            boolean orLater) {

        boolean isMetBy(String wanted, String held) {
            return orLater && Version.parse(held).compareTo(Version.parse(wanted)) >= 0;
        }
    }

    public static Environment of(String name, List<Trait> traits) {
        Map<String, Trait> bySubject = new LinkedHashMap<>();
        traits.forEach(trait -> bySubject.put(trait.subject(), trait));
        return new Environment(name, Collections.unmodifiableMap(bySubject), Set.of());
    }

    public static List<String> varyingAmong(List<Environment> shards) {
        return shards.stream()
                .flatMap(shard -> shard.traits.keySet().stream())
                .distinct()
                .filter(subject -> shards.stream().anyMatch(shard -> !shard.agreesWith(shards.getFirst(), subject)))
                .toList();
    }

    public Environment with(List<Trait> more) {
        return of(name, Stream.concat(traits.values().stream(), more.stream()).toList())
                .varyingIn(List.copyOf(varying));
    }

    public Environment varyingIn(List<String> subjects) {
        return new Environment(name, traits, Set.copyOf(subjects));
    }

    public boolean agreesWith(Environment other, String subject) {
        return valueOf(subject).equals(other.valueOf(subject));
    }

    /** Of an old shard: what a session would find changed in that new one. */
    public List<Blocker> differencesIn(Environment next) {
        if (traits.isEmpty() || next.traits.isEmpty()) {
            return List.of();
        }
        return differencesIn(next, subjectsWith(next).toList());
    }

    /**
     * Of an old shard: what a session would find changed on coming back from that new one. It is cutover's comparison, so what that let
     * pass is no bar to the way back. A role that has since been made there counts too, or its memberships would go unseen.
     */
    public List<Blocker> leftBehindIn(Environment next) {
        if (traits.isEmpty() || next.traits.isEmpty()) {
            return List.of();
        }
        return subjectsWith(next)
                .flatMap(subject -> {
                    Trait trait = next.traits.getOrDefault(subject, traits.get(subject));
                    Optional<Blocker> forward =
                            differencesIn(next, List.of(subject)).stream().findAny();
                    return trait == null || trait.orLater() || (forward.isEmpty() && !lacksWhole(trait, next))
                            ? Stream.empty()
                            : next.difference(trait, this, Environment::turnedRound).or(() -> forward).stream();
                })
                .toList();
    }

    /** Of an old shard: the data that is not carried, and that contract would leave behind. Nothing tells which store has changed. */
    public List<Blocker> uncarriedDataDifferingIn(Environment next) {
        return differencesIn(next).stream()
                .filter(difference -> difference.code().equals(UNCARRIED_DATA))
                .map(difference -> Blocker.of(
                        difference.code(),
                        difference.message(),
                        "give each store what the other has gained; or, if each may have its own, comment on it with"
                                + " 'switchback: stays' in both"))
                .toList();
    }

    /** Whether only that shard has the trait, and has something that counts within it. */
    private boolean lacksWhole(Trait whole, Environment other) {
        return whole.binding()
                && whole.within().isEmpty()
                && !traits.containsKey(whole.subject())
                && !traits.containsKey(Objects.requireNonNullElse(whole.otherwise(), ""))
                && other.traits.values().stream()
                        .anyMatch(part -> part.binding() && part.within().contains(whole.subject()));
    }

    /** Messages and advice are written for the way to the new store. */
    private static String turnedRound(String words) {
        return SIDE.matcher(words).replaceAll(side -> side.group().equals("new") ? "old" : "new");
    }

    private Stream<String> subjectsWith(Environment other) {
        return Stream.concat(traits.keySet().stream(), other.traits.keySet().stream())
                .distinct();
    }

    public List<Blocker> differencesIn(Environment next, List<String> subjects) {
        return subjects.stream()
                .flatMap(subject -> Stream.ofNullable(traits.getOrDefault(subject, next.traits.get(subject))))
                .filter(trait -> binds(trait.subject()) || next.binds(trait.subject()))
                .filter(trait -> trait.within().stream()
                        .allMatch(
                                whole -> traits.containsKey(whole) && (binds(whole) || next.traits.containsKey(whole))))
                .flatMap(trait -> difference(trait, next, UnaryOperator.identity()).stream())
                .toList();
    }

    private Optional<Blocker> difference(Trait trait, Environment next, UnaryOperator<String> wording) {
        Optional<String> wanted = valueOf(trait.subject()).or(() -> valueOf(trait.otherwise()));
        Optional<String> held = next.valueOf(trait.subject()).or(() -> next.valueOf(trait.otherwise()));
        if (wanted.equals(held)
                || (wanted.isPresent() && held.isPresent() && trait.isMetBy(wanted.get(), held.get()))
                || (held.isPresent() && varying.contains(trait.subject()))) {
            return Optional.empty();
        }
        String message = wanted.isEmpty()
                ? "only the new store has "
                : held.isEmpty() ? "the new store lacks " : "the stores differ in ";
        return Optional.ofNullable(wanted.isEmpty() ? trait.toTake() : trait.toGive())
                .map(advice -> Blocker.of(
                        trait.code(),
                        wording.apply(message) + trait.subject(),
                        wording.apply(advice).replace("{name}", next.name).replace("{value}", wanted.orElse(""))));
    }

    private boolean binds(String subject) {
        return traits.containsKey(subject)
                && Objects.requireNonNull(traits.get(subject)).binding();
    }

    private Optional<String> valueOf(@Nullable String subject) {
        return Optional.ofNullable(subject).map(traits::get).map(Trait::value);
    }
}
