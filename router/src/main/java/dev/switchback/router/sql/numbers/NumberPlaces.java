package dev.switchback.router.sql.numbers;

import java.util.List;
import java.util.Set;

/**
 * Which columns of one statement's result its text shows to be types' numbers.
 *
 * @param branches the select list of each side of a UNION, or the only one
 * @param innerNumbers the names that its subqueries give to such numbers alone, for the columns that a star stands for
 */
public record NumberPlaces(List<List<Item>> branches, Set<String> innerNumbers) {
    static final NumberPlaces NONE = new NumberPlaces(List.of(), Set.of());

    public enum Item {
        NUMBER,
        OTHER,
        STAR
    }

    boolean hasNumberAt(int place, int count, String name) {
        return branches.isEmpty()
                ? innerNumbers.contains(name)
                : branches.stream()
                        .map(items -> itemAt(items, place, count))
                        .allMatch(item -> item == Item.NUMBER || (item == Item.STAR && innerNumbers.contains(name)));
    }

    private static Item itemAt(List<Item> items, int place, int count) {
        int firstStar = items.indexOf(Item.STAR);
        if (firstStar < 0) {
            return items.size() == count ? items.get(place) : Item.OTHER;
        }
        int fromEnd = items.size() - (count - place);
        return place < firstStar
                ? items.get(place)
                : fromEnd > items.lastIndexOf(Item.STAR) ? items.get(fromEnd) : Item.STAR;
    }
}
