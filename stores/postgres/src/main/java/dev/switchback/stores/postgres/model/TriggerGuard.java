package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Keeps the user's own triggers from firing a second time when a record lands from the other store. A trigger that
 * reaches a table outside the dataset exists in only one of the stores. The old store's is left alone, and the new store's needs a
 * {@link #fromCutoverOn declaration}.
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
    private static final Pattern RESTORING = Pattern.compile(
            "DO \\$switchback\\$ BEGIN\\s+IF EXISTS \\(SELECT FROM pg_trigger .*?END \\$switchback\\$;",
            Pattern.DOTALL);

    /** Of the triggers on a layout's tables. */
    public static TriggerGuard of(Definitions definitions, List<String> tables, List<Attachment> attachments) {
        return new TriggerGuard(attachments.stream()
                .filter(each ->
                        each.kind() == Attachment.Kind.TRIGGER && tables.containsAll(definitions.tablesReachedBy(each)))
                .toList());
    }

    /** Of a new layout's triggers, all of which are guarded. */
    public static TriggerGuard ofNewStore(
            Definitions definitions, List<String> tables, List<Attachment> attachments, Refusals refusals) {
        List<Attachment> triggers = attachments.stream()
                .filter(each -> each.kind() == Attachment.Kind.TRIGGER)
                .toList();
        for (Attachment trigger : triggers) {
            List<String> others = definitions.tablesReachedBy(trigger).stream()
                    .filter(table -> !tables.contains(table))
                    .toList();
            if (!others.isEmpty() && !fromCutoverOn(trigger).isIn(trigger.after())) {
                refusals.add(
                        Declaration.CODE,
                        "the " + trigger.label() + " uses " + String.join(", ", others)
                                + ", and only the new store would have it. Before cutover it would fire for the copy, and see"
                                + " several transactions as one",
                        "make that table one of the plan's, with a rows query; or, to have it fire only for writes that the new"
                                + " store takes, add to create: "
                                + fromCutoverOn(trigger).statement());
            }
        }
        return new TriggerGuard(triggers);
    }

    private static Declaration fromCutoverOn(Attachment trigger) {
        return new Declaration(
                "TRIGGER " + Sql.identifier(trigger.name()) + " ON " + trigger.relation(), "fires from cutover on");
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

    /** The script without what {@link #restore} put in it, since a trigger may have changed since. */
    public static String withoutRestoring(String planned) {
        return RESTORING.matcher(planned).replaceAll("");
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
