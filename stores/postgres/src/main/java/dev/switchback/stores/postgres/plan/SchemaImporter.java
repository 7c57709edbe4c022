package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.DefaultPrivileges;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.SchemaExport;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Remarks;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the statements that make a cargo on one new shard, given what that shard has already. */
final class SchemaImporter {
    private static final int RELEASE_WITH_MAINTAIN = 17;
    private static final int RELEASE_WITH_SET_OPTION = 16;
    private static final Set<String> GRANTABLE = Set.of("TABLE", "SEQUENCE", "SCHEMA", "TYPE", "ROUTINE");

    private final Map<String, Boolean> roles;
    private final Map<String, String> mends;
    private final String ourRole;
    private final int release;
    private final SchemaExport cargo;
    private final Remarks remarks;
    private final List<Definition> missing = new ArrayList<>();

    /** It is {@code ours} if we may act as it. */
    private record Role(String name, boolean ours) {}

    /** Refuses whatever cannot be made here exactly. */
    SchemaImporter(Session session, int release, Origin origin, SchemaExport cargo, Remarks remarks) {
        this.roles = session.records(new SqlTemplate().render("plan/survey#roles"), Role.class).stream()
                .collect(Collectors.toMap(Role::name, Role::ours));
        this.mends = origin.mends();
        this.ourRole = session.texts("SELECT current_user").getFirst();
        this.release = release;
        this.cargo = cargo;
        this.remarks = remarks;
        Refusals refusals = new Refusals();
        Definitions here = new Definitions(session, List.of(), List.of());
        cargo.objects().forEach(object -> compare(object, here.namesake(object).orElse(null), refusals));
        here.restoreSearchPath();
        requireOwnersMayCreate(session, refusals);
        requireRoles(origin.mapping().layout().holdsAGroup(), refusals);
        refusals.throwIfAny();
    }

    /** A group arrives as it is, with every owner and right. Other tables can do without, but for their policies' roles. */
    private void requireRoles(boolean ofAGroup, Refusals refusals) {
        Map<String, String> namedBy = new TreeMap<>();
        cargo.beforeCopy().forEach(policy -> policy.roles().forEach(role -> namedBy.putIfAbsent(role, policy.label())));
        Set<String> owners = new TreeSet<>();
        for (Definition object : ofAGroup ? missing : List.<Definition>of()) {
            Stream.ofNullable(object.owner()).forEach(owners::add);
            Stream.concat(Stream.of(object.owner()), object.grants().stream().map(Definition.Grant::role))
                    .filter(Objects::nonNull)
                    .forEach(role -> namedBy.putIfAbsent(role, object.label()));
        }
        namedBy.keySet().removeAll(roles.keySet());
        namedBy.forEach((role, label) -> refusals.add(
                "missing_object",
                "the " + label + " names the role " + role + ", which does not exist here",
                "run on each new shard: " + mends.get("role " + role)));
        owners.stream()
                .filter(owner -> !roles.getOrDefault(owner, false))
                .forEach(owner -> refusals.add(
                        "missing_object",
                        "our role cannot act as " + owner + " here, and so cannot give it what it owns",
                        "run there: GRANT " + Sql.identifier(owner) + " TO " + Sql.identifier(ourRole)
                                + (release >= RELEASE_WITH_SET_OPTION ? " WITH SET TRUE, INHERIT TRUE" : "")));
    }

    /** The objects that this shard lacks. */
    List<String> missing() {
        return missing.stream().map(Definition::label).toList();
    }

    String statements() {
        List<String> all = new ArrayList<>();
        List<Attachment> attachments = new ArrayList<>(cargo.beforeCopy());
        boolean hasViews = missing.stream().anyMatch(Definition::isView);
        Set<String> lacked = Set.copyOf(missing());
        for (Definition object : cargo.objects()) {
            if (!lacked.contains(object.label())) {
                all.add(inCaseItIsLost(object));
                continue;
            }
            all.add(Objects.requireNonNull(object.sql()));
            // A view's GROUP BY may rest on a primary key.
            List<Attachment> keys = attachments.stream()
                    .filter(each -> hasViews && each.relation().equals(object.identity()) && isKeyOfALoneTable(each))
                    .toList();
            keys.forEach(key -> all.add(key.statements()));
            attachments.removeAll(keys);
        }
        all.addAll(cargo.ownerships());
        attachments.forEach(attachment -> all.add(attachment.statements()));
        all.addAll(trimmings(missing, remarks));
        if (cargo.objects().stream().anyMatch(object -> object.body() != null)) {
            // A body may name what is made after it.
            all.addFirst("SET LOCAL check_function_bodies = off;");
            all.add("SET LOCAL check_function_bodies TO DEFAULT;");
        }
        return Sql.script(all);
    }

    /** The statements are run again if the shard comes back empty, and it then lacks what it had of its own too. */
    private String inCaseItIsLost(Definition object) {
        if (object.sql() == null || object.label().equals("schema public")) {
            return "";
        }
        String guard = new SqlTemplate()
                .with("type", Sql.literal(object.type()))
                .with("names", Sql.textArray(object.names()))
                .with("arguments", Sql.textArray(object.arguments()))
                .render("catalog/definitions#return_if_there");
        String making = object.sql() + "\n" + Sql.script(trimmings(List.of(object), new Remarks()));
        return "DO " + Sql.literal("BEGIN\n" + guard + "\nEXECUTE " + Sql.literal(making) + ";\nEND") + ";";
    }

    /** Their comments, rights and owners. */
    private List<String> trimmings(List<Definition> objects, Remarks noted) {
        List<String> all = new ArrayList<>();
        all.add(DefaultPrivileges.revokeOn(objects.stream()
                .filter(object -> GRANTABLE.contains(Objects.toString(object.keyword())))
                .map(object -> object.keyword() + " " + object.identity())
                .toList()));
        for (Definition object : objects) {
            all.add(Objects.requireNonNullElse(object.comments(), ""));
            all.addAll(grants(object, noted));
        }
        // A table takes its own sequences along to its new owner, and they cannot go ahead of it.
        objects.stream()
                .sorted(Comparator.comparing(Definition::isSequence))
                .forEach(object -> all.add(owner(object, noted)));
        return all;
    }

    private static boolean isKeyOfALoneTable(Attachment rule) {
        return rule.kind() == Attachment.Kind.UNIQUE
                && !rule.partitioned()
                && rule.partOf() == null
                && SqlText.keywordsOnly(rule.sql()).contains(" PRIMARY KEY ");
    }

    private void compare(Definition object, @Nullable Definition namesake, Refusals refusals) {
        if (object.sql() == null) {
            if (namesake == null) {
                refusals.add(
                        "missing_object",
                        "the moving tables need the " + object.label()
                                + ", which is not here and cannot be carried over",
                        object.type().equals("extension")
                                ? "run " + mends.get(object.label()) + " on each new shard"
                                : "create it on each new shard, or stop using it");
            } else if (object.holdsRows()) {
                remarks.warn(
                        "crossing",
                        "the moving tables' functions or policies use the " + object.label()
                                + ", and in the new store they will use the one that is there",
                        "keep the two equal until contract");
            }
        } else if (namesake == null) {
            missing.add(object);
        } else if (object.holdsRows() || object.isSequence()) {
            refusals.add("name_taken", "the " + object.label() + " exists here already", "drop or rename it");
        } else if (!object.sql().equals(namesake.sql())) {
            refusals.add(
                    "name_taken",
                    "the " + object.label() + " exists here already, with another definition",
                    "make the two the same, or drop or rename one");
        }
    }

    /** The server gives an object only to a role that could have made it. A schema that is carried brings its own rights. */
    private void requireOwnersMayCreate(Session session, Refusals refusals) {
        Set<List<String>> asked = new HashSet<>();
        for (Definition object : missing) {
            String owner = object.owner();
            String schema = object.schema();
            if (owner != null
                    && schema != null
                    && roles.getOrDefault(owner, false)
                    && asked.add(List.of(owner, schema))
                    && session.isTrue(new SqlTemplate().render("plan/survey#may_not_create"), owner, schema)) {
                refusals.add(
                        "missing_object",
                        "the " + object.label() + " belongs to " + owner + ", which may not create in its schema here",
                        "run GRANT CREATE ON SCHEMA %s TO %s on each new shard"
                                .formatted(Sql.identifier(schema), Sql.identifier(owner)));
            }
        }
    }

    private List<String> grants(Definition object, Remarks noted) {
        String on = " ON " + object.keyword() + " " + object.identity();
        Map<String, List<String>> privileges = new LinkedHashMap<>();
        for (Definition.Grant grant : object.grants()) {
            String role = grant.role();
            if (role != null && !roles.containsKey(role)) {
                noted.warn(
                        "not_carried",
                        "the role " + role + " does not exist in the new store, so its rights on the " + object.label()
                                + " are not carried over",
                        "create the role on each new shard before start, if it is needed there");
            } else if (release >= RELEASE_WITH_MAINTAIN || !grant.privilege().equals("MAINTAIN")) {
                String to = " TO " + (role == null ? "PUBLIC" : Sql.identifier(role))
                        + (grant.grantable() ? " WITH GRANT OPTION" : "");
                String column = grant.column();
                privileges
                        .computeIfAbsent(to, _ -> new ArrayList<>())
                        .add(grant.privilege() + (column == null ? "" : " (" + Sql.identifier(column) + ")"));
            }
        }
        List<String> statements = new ArrayList<>();
        if (object.closedToPublic()) {
            statements.add("REVOKE ALL" + on + " FROM PUBLIC;");
        }
        privileges.forEach((to, what) -> statements.add("GRANT " + String.join(", ", what) + on + to + ";"));
        return statements;
    }

    private String owner(Definition object, Remarks noted) {
        String owner = object.owner();
        if (owner == null) {
            return "";
        }
        if (roles.getOrDefault(owner, false)) {
            return "ALTER " + object.keyword() + " " + object.identity() + " OWNER TO " + Sql.identifier(owner) + ";";
        }
        noted.warn(
                "not_carried",
                "the " + object.label() + " belongs to " + owner
                        + ", which our role cannot act as in the new store, so there it will be our role's",
                "grant " + owner + " to our role on each new shard before start, if that matters");
        return "";
    }
}
