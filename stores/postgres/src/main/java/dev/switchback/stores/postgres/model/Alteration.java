package dev.switchback.stores.postgres.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of an {@link Amendment}. It is kept in the controllers' log.
 *
 * @param columns that have been added since the migration began
 * @param rules that the old tables have gained, and that the operator or {@code carried} has taken care of
 * @param carried those of them that a move's new store is given; within one store, the rules that the waiting tables are
 * @param record in a move, takes the place of {@link MoveSchema#record}
 * @param fields and this of {@link MoveSchema#fields}
 * @param droppedColumns in a move, the origins of kept values that must reach no column of the same name
 * @param annexes what a group has gained, in order
 * @param widenings of all amendments so far
 * @param surveys the marks that this one's inspection has left on the shards, which an earlier disk lacks
 */
public record Alteration(
        int format,
        List<AddedColumn> columns,
        List<Rule> rules,
        List<CarriedRule> carried,
        List<Table.Column> record,
        List<Field> fields,
        List<Redefinition> redefinitions,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> droppedColumns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Annex> annexes,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Widening> widenings,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> surveys) {
    public static final int FORMAT = 2;

    /** One that brings a group's new tables is large, and is asked for at every turn. An entry lasts as long as its orders do. */
    private static final Map<String, Alteration> READ = Collections.synchronizedMap(new WeakHashMap<>());

    static final Alteration NONE = new Alteration(
            FORMAT, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
            List.of());

    /** Format 1 has no {@code redefinitions}. */
    public Alteration {
        redefinitions = Objects.requireNonNullElse(redefinitions, List.of());
        annexes = Objects.requireNonNullElse(annexes, List.of());
        surveys = Objects.requireNonNullElse(surveys, List.of());
        widenings = Objects.requireNonNullElse(widenings, List.of());
        droppedColumns = Objects.requireNonNullElse(droppedColumns, List.of());
    }

    /**
     * A column that is added.
     *
     * @param inOldStore true throughout a migration within one store
     * @param filler where no constant default tells what the rows that exist hold: what they get until each is sent again
     * @param generation the clause of a generated column
     */
    public record AddedColumn(
            boolean inOldStore,
            String table,
            Table.Column column,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String filler,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String generation) {
        public AddedColumn(boolean inOldStore, String table, Table.Column column) {
            this(inOldStore, table, column, null, null);
        }

        public AddedColumn in(boolean oldStore, String other) {
            return new AddedColumn(oldStore, other, column, filler, generation);
        }

        public AddedColumn bare() {
            return new AddedColumn(inOldStore, table, column.bare(), filler, generation);
        }

        public String statement() {
            String own = column.defaultValue();
            String first = filler == null ? own : filler;
            String add = "ALTER TABLE " + table + " ADD COLUMN IF NOT EXISTS " + column.definition()
                    + (generation == null ? "" : " " + generation)
                    + (first == null ? "" : " DEFAULT " + first)
                    + (column.notNull() ? " NOT NULL;" : ";");
            return filler == null
                    ? add
                    : add + "ALTER TABLE " + table + " ALTER " + column.quoted()
                            + (own == null ? " DROP DEFAULT;" : " SET DEFAULT " + own + ";");
        }
    }

    /** As changes.sql names it. */
    public record Rule(String relation, String kind, String name) {
        public String label() {
            return "the " + kind + " " + name + " of " + relation;
        }

        public FactKey key() {
            return new FactKey(relation, kind, name);
        }
    }

    public static Alteration of(@Nullable Amendment amendment) {
        return amendment == null ? NONE : READ.computeIfAbsent(amendment.structures(), Alteration::read);
    }

    private static Alteration read(String structures) {
        Installed.requireFormat(
                "the amendment", Json.MAPPER.readTree(structures).path("format").asInt(0), 1, FORMAT);
        return Json.read(structures, Alteration.class);
    }

    public Stream<AddedColumn> columnsIn(boolean oldStore) {
        return columns.stream().filter(each -> each.inOldStore() == oldStore);
    }

    /** The statements that make or extend the types which a store's added columns may have. They are safe to repeat. */
    public String typesIn(boolean oldStore) {
        return Sql.lines(
                redefinitions.stream()
                        .filter(each -> each.inOldStore() == oldStore
                                && List.of("schema", "type").contains(each.key().kind()))
                        .sorted(Redefinition.IN_ORDER)
                        .toList(),
                each -> Objects.toString(each.make(), ""));
    }

    /** What rids a move's new store of the rules that have changed under their names, and that it is then given again. */
    public List<Redefinition> dropsOfRebuiltRules() {
        return redefinitions.stream()
                .filter(each -> !each.inOldStore()
                        && each.dropsRule()
                        && carried.stream().anyMatch(rule -> rule.rule().key().equals(each.key())))
                .toList();
    }

    boolean dropsFromNewStore(MoveSchema.Index index) {
        return redefinitions.stream()
                .anyMatch(each -> !each.inOldStore()
                        && each.dropsRule()
                        && SqlText.mentions(index.name())
                                .iterator()
                                .next()
                                .name()
                                .equals(each.key().name()));
    }

    public Alteration withRecord(List<Table.Column> columnsOfRecord, List<Field> fieldsOfRecord) {
        return new Alteration(
                format,
                columns,
                rules,
                carried,
                columnsOfRecord,
                fieldsOfRecord,
                redefinitions,
                droppedColumns,
                annexes,
                widenings,
                surveys);
    }
}
