package dev.switchback.lab.faults;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A step of the protocol, known by the words that pass on the wire as it is taken. So the product needs no hook. */
enum Step {
    CUTOVER_COMMAND(Machines.CONTROLLER, "\"verb\":\"cutover\""),
    ROLLBACK_COMMAND(Machines.CONTROLLER, "\"verb\":\"rollback\""),
    CONTRACT_COMMAND(Machines.CONTROLLER, "\"verb\":\"contract\""),
    AMEND_COMMAND(Machines.CONTROLLER, "\"verb\":\"amend\""),
    RAISE_FENCES(Machines.POSTGRES, ".raise_fences(ARRAY"),
    ATTACH(Machines.POSTGRES, ".attach($"),
    STORE_CHUNK(Machines.POSTGRES, ".copy_in($"),
    CLOSE_AUTHORITY(Machines.POSTGRES, ".close($"),
    OPEN_AUTHORITY(Machines.POSTGRES, ".open($"),
    BEGIN_READMIT(Machines.POSTGRES, ".begin_readmit($"),
    END_READMIT(Machines.POSTGRES, ".end_readmit($"),
    DETACH(Machines.POSTGRES, ".detach($"),
    SERVE_ALONE(Machines.POSTGRES, ".contract($"),
    DROP_TABLES(Machines.POSTGRES, "DROP TABLE "),
    ADVANCE_HORIZON(Machines.POSTGRES, ".advance_horizon($"),
    COLLECT_TOMBSTONES(Machines.POSTGRES, ".collect_tombstones($"),
    CLOSE_SEARCH_FENCE(Machines.POSTGRES, "turn + 1, open = false"),
    OPEN_SEARCH_FENCE(Machines.POSTGRES, "turn + 1, open = true"),
    MOVE_ALIAS(Machines.OPENSEARCH, "POST /_aliases");

    private final String serverRole;
    private final String words;

    Step(String serverRole, String words) {
        this.serverRole = serverRole;
        this.words = words;
    }

    static Optional<Step> in(byte[] request, int length, String serverRole) {
        String text = new String(request, 0, length, StandardCharsets.ISO_8859_1);
        return Stream.of(values())
                .filter(step -> step.serverRole.equals(serverRole) && text.contains(step.words))
                .findFirst();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
