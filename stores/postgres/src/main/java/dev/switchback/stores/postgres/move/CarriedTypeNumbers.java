package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.routing.TypeNumbering;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Has the store that is about to serve show each type by the number that the other one shows. Runs move_type_numbers.sql. */
record CarriedTypeNumbers(PostgresSide to) {
    private static final String QUERIES = "move/move_type_numbers#";

    record Type(String name, long number) {}

    void take(Fences.Occasion occasion) {
        SqlTemplate template = to.datasetShard().names().template();
        List<Type> theirs;
        List<TypeNumbering.Stored> numberings = new ArrayList<>();
        try (Session from = to.peer().server().foreground()) {
            theirs = from.records(template.render(QUERIES + "types"), Type.class);
            if (keepsNumbers(from)) {
                String stored = from.texts(template.fill("SELECT ${sql}.type_numbers()"))
                        .getFirst();
                numberings.addAll(List.of(Json.read(stored, TypeNumbering.Stored[].class)));
            }
        }
        TypeNumbering.Origin peer = peer();
        if (numberings.stream().noneMatch(each -> each.isForAll() || peer.equals(each.origin()))) {
            numberings.add(new TypeNumbering.Stored(peer, Map.of()));
        }
        try (Session session = to.datasetShard().server().foreground()) {
            // Only a cutover can wait for an upgrade. A readmit ends an outage, and the old store's numbers are the
            // first ones.
            if ((to.move().isOld() || occasion == Fences.Occasion.READMIT) && !keepsNumbers(session)) {
                return;
            }
            Map<String, Long> own = session.records(template.render(QUERIES + "types"), Type.class).stream()
                    .collect(Collectors.toMap(Type::name, Type::number));
            session.texts(
                    template.render(QUERIES + "keep"),
                    Json.text(numberings.stream()
                            .map(each -> new TypeNumbering.Stored(
                                    each.origin(), byOwnNumber(new TypeNumbering(each.numbers()), theirs, own)))
                            .toList()));
        }
    }

    private boolean keepsNumbers(Session session) {
        return session.hasRelation(to.datasetShard().names().state() + ".type_numbers");
    }

    private TypeNumbering.Origin peer() {
        Slicing links = to.move().links();
        Link link = links.link(to.link());
        return to.move().isOld()
                ? new TypeNumbering.Origin(to.move().design().slicing(), link.to())
                : new TypeNumbering.Origin(links.towards(null), link.from());
    }

    private static Map<Long, Long> byOwnNumber(TypeNumbering there, List<Type> theirs, Map<String, Long> own) {
        Map<Long, Long> numbers = new HashMap<>();
        for (Type type : theirs) {
            Long here = own.get(type.name());
            if (here != null) {
                numbers.put(here, Integer.toUnsignedLong(there.shown((int) type.number())));
            }
        }
        return numbers;
    }
}
