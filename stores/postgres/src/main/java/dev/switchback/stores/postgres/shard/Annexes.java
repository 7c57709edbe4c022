package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Annex;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's part in the {@link Annex}es of a group's move. For any other dataset all of this is empty.
 *
 * @param due those whose tables or sequences its functions have yet to know
 */
record Annexes(
        DatasetShard datasetShard,
        Installed installed,
        @Nullable Move move,
        List<Annex> due) {
    private static final String TEMPLATES = "shard/annexes#";

    static Annexes read(Session session, DatasetShard datasetShard, Installed installed, @Nullable Move move) {
        List<Annex> all = Alteration.of(move == null ? null : move.amendment()).annexes();
        List<String> known = all.isEmpty()
                ? List.of()
                : Moving.read(session, datasetShard.names())
                        .map(moving -> moving.transplant().withSequences(installed.tables()))
                        .orElse(installed.tables());
        // The sequences of one that has tables come with those.
        return new Annexes(
                datasetShard,
                installed,
                move,
                all.stream()
                        .filter(annex ->
                                !known.containsAll(annex.tables().isEmpty() ? annex.relations() : annex.tables()))
                        .toList());
    }

    private Alteration alteration() {
        return Alteration.of(move == null ? null : move.amendment());
    }

    List<String> tables() {
        return due().stream().flatMap(annex -> annex.tables().stream()).toList();
    }

    List<String> sequences() {
        return due().stream()
                .flatMap(annex -> annex.sequences().stream())
                .map(MoveSchema.Sequence::name)
                .toList();
    }

    /** Gives the new store the tables. Nothing writes them until its functions are replaced. */
    void create() {
        if (move == null || move.isOld()) {
            return;
        }
        for (Annex annex : due()) {
            datasetShard.step(List.of(), DatasetShard.LockMode.WRITERS, session -> {
                if (datasetShard.beginFrom(installed, session, "REPEATABLE READ")
                        && !session.hasRelation(annex.relations().getFirst())) {
                    CatalogChange made = CatalogChange.of(session, "the group's new tables", "", annex.create());
                    session.commit(noting(datasetShard.names(), made.objects()));
                }
            });
        }
    }

    /** The new store may still hold an earlier key of a remade one's name, if a reader kept a rollback from dropping it. */
    void dropIdleKeys(int amended, LockAttempt attempt) {
        if (!remadeSince(amended).isEmpty()) {
            datasetShard.stepFrom(installed, installed.tables(), DatasetShard.LockMode.EVERYONE, session -> {
                SqlTemplate template = datasetShard.names().template();
                if (session.hasRelation(template.fill("${code}.given_keys"))
                        && session.isTrue(template.fill("SELECT EXISTS (TABLE ${code}.given_keys)"))) {
                    session.commit(datasetShard.lock(installed.tables(), DatasetShard.LockMode.EVERYONE, attempt) + "\n"
                            + template.render("move/move_keys#before_amending"));
                }
            });
        }
    }

    private List<FactKey> remadeSince(int amended) {
        return alteration().annexes().stream()
                .filter(annex -> move != null && !move.isOld() && annex.amendment() > amended)
                .flatMap(annex -> annex.remadeKeys().stream())
                .map(Alteration.Rule::key)
                .toList();
    }

    /** The statement that counts these objects among those that the move has made in the new store. */
    static String noting(Names names, List<CatalogChange.Added> objects) {
        return names.template().with("objects", Sql.literal(Json.text(objects))).render(TEMPLATES + "note_objects");
    }

    /** The changes that are not of the new tables. One that came after the amendment stays a change, and waits for the next. */
    Changes.Found others(Changes.Found changes) {
        boolean mayHaveNewcomers = move != null && move.isOld() && move.layout().holdsAGroup();
        return changes.without(table -> tables().contains(table)
                || (mayHaveNewcomers && !installed.tables().contains(table)));
    }

    /** Between making the next functions and locking the tables. {@code amended} is the number that the present ones have. */
    void prepare(Session session, Blueprint blueprint, int amended) {
        if (move != null && move.isOld() && blueprint.isOfAGroup()) {
            session.execute(blueprint.template().render(TEMPLATES + "leave_newcomers_out"));
        }
        if (!remadeSince(amended).isEmpty()) {
            session.texts(blueprint.template().render(TEMPLATES + "forget_drops"), Json.text(remadeSince(amended)));
        }
        if (!due().isEmpty()) {
            SqlTemplate template = scopeOf(blueprint)
                    .with(
                            "planned",
                            Sql.literal(Json.text(due().stream()
                                    .flatMap(annex -> annex.definitions().stream())
                                    .toList())));
            blueprint.tables().forEach(this::requireAsPlanned);
            session.execute(template.render(TEMPLATES + "agree") + "\n" + template.render(TEMPLATES + "begin_owing"));
        }
    }

    /** Under the lock, before the functions are put in place. */
    String statements(Blueprint blueprint) {
        if (move == null || alteration().annexes().isEmpty()) {
            return "";
        }
        SqlTemplate template = scopeOf(blueprint);
        return Sql.script(List.of(
                template.fill("COMMENT ON TABLE ${move}.move IS ") + Sql.literal(Json.text(move.transplant())) + ";",
                move.isOld() && !due().isEmpty()
                        ? Sql.lines(due(), Annex::guardOld) + "\n" + template.render(TEMPLATES + "owe")
                        : ""));
    }

    private void requireAsPlanned(MappedTable table) {
        List<String> addedSince = alteration().columns().stream()
                .filter(added -> added.table().equals(table.name()))
                .map(added -> added.column().name())
                .toList();
        for (Annex annex : due()) {
            String planned = annex.wholeRows().get(table.name());
            if (planned != null && !planned.equals(Group.rowDefinition(table, addedSince))) {
                throw ProblemException.refused(
                        "schema_changed",
                        table.name() + " does not have the columns that amend saw",
                        "give it those, or run rollback --all and start again");
            }
        }
    }

    private SqlTemplate scopeOf(Blueprint blueprint) {
        return blueprint
                .template()
                .with("tables", Sql.textArray(tables()))
                .with(
                        "objects",
                        Sql.textArray(due().stream()
                                .flatMap(annex -> annex.objects().stream())
                                .toList()));
    }
}
