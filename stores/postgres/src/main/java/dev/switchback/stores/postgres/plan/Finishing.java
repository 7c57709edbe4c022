package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the statements that give the new store its last rules at contract. The session is an old shard's, with no search path. */
record Finishing(Session session, SchemaExport cargo) {
    private static final String TEMPLATES = "plan/finishing#";

    /** @param statement adds it to a partitioned table, once each partition has it */
    private record Key(
            String relation, String name, @Nullable String statement) {}

    /** None scans a table. A partitioned one could not take a foreign key so, and its partitions get that. */
    private String rules() {
        return Sql.lines(cargo.atContract(), rule -> Sql.lines(onLeaves(rule), Attachment::statementsWithoutScan));
    }

    /** The same, and then the keys are validated, and no sequence shows where its block began. */
    String rulesAsTheyWere(Names names) {
        List<Key> keys = new ArrayList<>();
        for (Attachment key :
                cargo.atContract().stream().filter(Attachment::valid).toList()) {
            onLeaves(key).forEach(each -> keys.add(new Key(each.relation(), each.name(), null)));
            if (key.partitioned()) {
                keys.add(new Key(key.relation(), key.name(), key.statements()));
            }
        }
        return Sql.script(List.of(
                rules(),
                keys.isEmpty()
                        ? ""
                        : names.template()
                                .with("keys", Sql.literal(Json.text(keys)))
                                .render(TEMPLATES + "validate_later")));
    }

    private List<Attachment> onLeaves(Attachment rule) {
        return rule.kind() == Attachment.Kind.FOREIGN_KEY && rule.partitioned() && rule.valid()
                ? session.texts(new SqlTemplate().render(TEMPLATES + "leaves"), rule.relation()).stream()
                        .map(rule::onPartition)
                        .toList()
                : List.of(rule);
    }
}
