package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.stores.postgres.catalog.Environments;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The structures of a move: all that the new store must be given, and the little that the old one must change. It is
 * kept in the controllers' log, as {@link MoveDesign#structures}.
 *
 * @param keyColumns as the old store's version table has them
 * @param record the record's fields, with the old layout's types, in which records travel between the stores
 * @param fields how clients may write each of those
 * @param create run on each new shard, in one transaction, before the copy. It has every constraint that can make a
 *     record a misfit.
 * @param createOnShard for each new shard, what follows {@code create} there
 * @param indexes built after the copy
 * @param atContract run on each new shard as it leaves the move
 * @param guardOld run on each old shard, with its tables locked, before mirroring starts
 * @param unguardOld undoes that. It is safe to run where the objects that it names have gone.
 * @param wholeRows the fields that travel as a further table's own rows, with their columns; see {@code RecordForm}.
 *     For a group they are its tables.
 * @param definitions those of the old store from which all this was made
 * @param leastEpoch no version is shown with an earlier one, since a table was rewritten; 0 in a design that gives none
 * @param demands null in an earlier release's design
 */
public record MoveSchema(
        int format,
        List<Table.Column> keyColumns,
        List<Table.Column> record,
        List<Field> fields,
        String create,
        List<String> createOnShard,
        List<Index> indexes,
        String atContract,
        String guardOld,
        String unguardOld,
        List<Sequence> sequences,
        Map<String, String> wholeRows,
        List<PlannedFact> definitions,
        long leastEpoch,

        @Nullable Demands demands) {

    public static final int FORMAT = 3;

    /** A group's design may take megabytes, and is asked for at every turn. An entry lasts as long as its orders do. */
    private static final Map<String, MoveSchema> READ = Collections.synchronizedMap(new WeakHashMap<>());

    /** Format 1 has no {@code wholeRows} and no {@code definitions}. */
    public MoveSchema {
        wholeRows = new TreeMap<>(Objects.requireNonNullElse(wholeRows, Map.of()));
        definitions = Objects.requireNonNullElse(definitions, List.of());
    }

    /** A setting that is {@code on} while a record from the other store is being stored. */
    public static final String LANDING = "switchback.landing";

    /**
     * What must be alike in the databases of both stores, also in one that replaces the planned one.
     *
     * @param sortedKeys key columns that sort by the database's default collation
     * @param settings those that the tables' defaults, rules and functions can read
     * @param varying the subjects of their environments in which the old shards differ among themselves
     */
    public record Demands(
            List<String> sortedKeys,
            List<String> settings,
            @Nullable Boolean wholeDatabase,
            @Nullable Boolean keepOld,
            @Nullable List<String> varying) {}

    public Environments environments(List<String> tables) {
        return new Environments(
                keyColumns.equals(Group.KEY),
                takesWholeDatabase(),
                tables,
                demands == null ? List.of() : demands.settings());
    }

    /** The settings without which no row may be stored, as subjects of an environment. */
    public List<String> settingsOfRows() {
        return demands == null
                ? List.of()
                : Stream.concat(Stream.of("timezone"), demands.settings().stream())
                        .map(Environments::subjectOf)
                        .toList();
    }

    /** The subjects of their environments in which the old shards differ among themselves. */
    public List<String> varying() {
        return demands == null ? List.of() : Objects.requireNonNullElse(demands.varying(), List.of());
    }

    /** Whether release 0.5 or an earlier one made it. They stored no {@code varying}, and every later one does. */
    public boolean isOfAnEarlierRelease() {
        return demands == null || demands.varying() == null;
    }

    public boolean keepsOldDatabase() {
        return demands != null && Objects.requireNonNullElse(demands.keepOld(), false);
    }

    public boolean takesWholeDatabase() {
        return demands != null && Objects.requireNonNullElse(demands.wholeDatabase(), false);
    }

    /**
     * A secondary index.
     *
     * @param name qualified and quoted
     * @param create a {@code CREATE INDEX CONCURRENTLY}
     */
    public record Index(String name, String create) {}

    /**
     * A rising sequence that both stores have under one name. Unless it changes hands, the new store's values lie above all of the old one's.
     *
     * @param floor an old shard whose sequence is past this could reach the new store's values, so it {@link Skips skips} them
     *     if the move is removed
     * @param limit the most that the sequence and its columns can hold
     * @param keepsDistance every shard jumps equally far, because nothing else keeps their values apart
     * @param start the first of the new store's values, which a design of format 1 does not give
     * @param changesHands only the store that serves draws from it; null before format 3
     */
    public record Sequence(
            String name,
            long floor,
            long limit,
            boolean keepsDistance,
            @Nullable Long start,
            @Nullable Boolean changesHands) {
        public boolean hasABlock() {
            return !Objects.requireNonNullElse(changesHands, false);
        }

        Sequence changingHands() {
            return new Sequence(name, floor, limit, keepsDistance, start, true);
        }
    }

    public static MoveSchema of(String structures) {
        return READ.computeIfAbsent(structures, MoveSchema::read);
    }

    private static MoveSchema read(String structures) {
        Installed.requireFormat(
                "the move's design",
                Json.MAPPER.readTree(structures).path("format").asInt(0),
                1,
                FORMAT);
        return Json.read(structures, MoveSchema.class);
    }

    /** A design of format 1 has its records travel as that release sent them, so either store may be upgraded first. */
    public boolean isExact() {
        return format > 1;
    }

    public List<String> sequenceNames() {
        return sequences.stream().map(Sequence::name).toList();
    }

    /** All on which a step that also alters the sequences may wait. */
    public List<String> withSequences(List<String> tables) {
        return Stream.concat(tables.stream(), sequenceNames().stream()).toList();
    }

    MoveSchema amended(Alteration alteration) {
        List<Annex> annexes = alteration.annexes();
        Map<String, String> rows = new TreeMap<>(wholeRows);
        String lastRules = atContract;
        for (Annex annex : annexes) {
            rows.putAll(annex.wholeRows());
            lastRules = LateKey.without(annex.remadeKeys(), lastRules) + "\n" + annex.atContract();
        }
        return new MoveSchema(
                format,
                keyColumns,
                alteration.record(),
                alteration.fields(),
                create + "\n;" + alteration.typesIn(false) + joined(annexes, Annex::create)
                        + Sql.lines(alteration.columnsIn(false).toList(), Alteration.AddedColumn::statement),
                createOnShard,
                indexes.stream()
                        .filter(index -> !alteration.dropsFromNewStore(index))
                        .toList(),
                lastRules,
                guardOld + joined(annexes, Annex::guardOld),
                unguardOld + joined(annexes, Annex::unguardOld),
                Stream.concat(sequences.stream(), annexes.stream().flatMap(annex -> annex.sequences().stream()))
                        .toList(),
                rows,
                Stream.concat(definitions.stream(), annexes.stream().flatMap(annex -> annex.definitions().stream()))
                        .toList(),
                leastEpoch,
                demands);
    }

    private static String joined(List<Annex> annexes, Function<Annex, String> statements) {
        return Sql.join("", annexes, annex -> "\n" + statements.apply(annex));
    }
}
