package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MoveOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.codegen.drift.LeastEpoch;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.sql.Names;
import java.util.stream.Stream;

/** Finds out whether a move's records read differently after an amendment. Within one store, each shard asks for its own epoch. */
public record Rereading(Inspector inspector, Inspection.OfAmendment request) {

    public Inspection.Amended addTo(Inspection.Amended found) {
        MoveOrders move = request.move();
        if (move == null || !(addsColumns(found) || haveFormsChanged(move))) {
            return found;
        }
        return new Inspection.Amended(
                found.layout(),
                found.structures(),
                Stream.concat(found.changes().stream(), Stream.of(Amendment.REREADS))
                        .toList(),
                found.follows());
    }

    private boolean addsColumns(Inspection.Amended found) {
        return !Alteration.of(new Amendment(found.follows() + 1, found.structures()))
                .columns()
                .equals(Alteration.of(request.earlier()).columns());
    }

    private boolean haveFormsChanged(MoveOrders move) {
        Names names = Names.of(request.plan().dataset());
        return Stream.of(request.store(), move.store())
                .anyMatch(store -> inspector
                        .onEveryShard(store, (session, _) -> LeastEpoch.doTagsStand(session, names))
                        .contains(false));
    }
}
