package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * Keeps the user's own triggers from firing a second time when a record lands from the other store. A trigger that
 * reaches a table outside the dataset is left alone, because it exists in only one of the stores.
 *
 * <p>This is the guard as a move's design stores it. trust.sql binds it to its dataset in the transaction that installs it.
 */
public record TriggerGuard(List<Attachment> triggers) {
    /** As the server prints the condition. */
    public static final String AS_PRINTED =
            "(current_setting(" + Sql.literal(MoveSchema.LANDING) + "::text, true) IS DISTINCT FROM 'on'::text)";

    private static final String NOT_LANDING =
            "current_setting(" + Sql.literal(MoveSchema.LANDING) + ", true) IS DISTINCT FROM 'on'";
    private static final String WHEN = " WHEN ";

    /** Of the triggers on a layout's tables. */
    public static TriggerGuard of(Definitions definitions, List<String> tables, List<Attachment> attachments) {
        return new TriggerGuard(attachments.stream()
                .filter(each ->
                        each.kind() == Attachment.Kind.TRIGGER && tables.containsAll(definitions.tablesReachedBy(each)))
                .toList());
    }

    public String guard() {
        return Sql.lines(triggers, trigger -> replace(trigger, guarded(trigger.sql())));
    }

    /** It passes over a trigger that has been dropped. */
    public String restore() {
        return Sql.lines(
                triggers,
                trigger -> new SqlTemplate()
                        .with("table", Sql.literal(trigger.relation()))
                        .with("name", Sql.literal(trigger.name()))
                        .with("statements", replace(trigger, trigger.sql()))
                        .render("plan/survey#if_trigger_exists"));
    }

    /** Either way of replacing a trigger enables it, so its settings follow. */
    private static String replace(Attachment trigger, String create) {
        String replacing = create.startsWith("CREATE CONSTRAINT")
                ? "DROP TRIGGER " + Sql.identifier(trigger.name()) + " ON " + trigger.relation() + ";\n" + create
                : "CREATE OR REPLACE" + create.substring("CREATE".length());
        return (replacing + "\n" + trigger.after()).strip();
    }

    public static String guarded(String create) {
        String keywords = SqlText.keywordsOnly(create);
        int call = keywords.lastIndexOf(" EXECUTE FUNCTION ");
        int when = keywords.indexOf(WHEN);
        String own = when < 0 ? "" : " AND " + create.substring(when + WHEN.length(), call);
        return create.substring(0, when < 0 ? call : when) + WHEN + "(" + NOT_LANDING + own + ")"
                + create.substring(call);
    }
}
