package dev.switchback.lab.check;

import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Search;
import dev.switchback.lab.history.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Holds searches against P2 to P4, and indexes that were read directly against P1. It takes the order of each record's
 * states from the record API's history, which {@link Checker} checks.
 *
 * @param firstContent each key's {@link Content} before the load
 * @param records keys up to this one were loaded; the load inserts those above
 */
public record SearchChecker(IntToLongFunction firstContent, int records) {
    public List<Violation> check(List<Exchange> exchanges, List<Search> searches, List<Snapshot> indexes) {
        List<Search> answered =
                searches.stream().filter(search -> search.call().succeeded()).toList();
        Map<Integer, List<Exchange>> requests = exchanges.stream().collect(Collectors.groupingBy(Exchange::key));
        Map<Integer, List<Exchange>> looks = answered.stream()
                .flatMap(search -> search.looks().stream())
                .collect(Collectors.groupingBy(Exchange::key));
        int lastKey = Stream.of(
                        requests.keySet().stream(),
                        looks.keySet().stream(),
                        indexes.stream().map(Snapshot::lastKey))
                .flatMap(Function.identity())
                .reduce(records, Math::max);
        Stream<Violation> ofKeys = IntStream.rangeClosed(1, lastKey)
                .parallel()
                .mapToObj(
                        key -> new Sightings(key, firstContent.applyAsLong(key), requests.getOrDefault(key, List.of()))
                                .check(looks.getOrDefault(key, List.of()), indexes))
                .flatMap(List::stream);
        return Stream.concat(
                        ofKeys.toList().stream(),
                        Fencing.check(answered.stream().map(Search::call).toList()).stream())
                .toList();
    }
}
