package dev.switchback.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RegisterTest {
    private long clock;
    private final Register register = new Register(7, "first", () -> ++clock);

    @Test
    void aReadMayMissOnlyAWriteThatItOverlaps() {
        Register.Write write = register.write("a");
        Register.Sent overlapping = register.send();
        register.acknowledged(write);
        register.read(overlapping, "first");

        assertThatThrownBy(() -> register.read(register.send(), "first")).hasMessageContaining("P2 or P3");
    }

    @Test
    void aWriteOfUnknownOutcomeMayLandLateButNotBeTakenBack() {
        register.write("unknown");
        register.acknowledged(register.write("b"));
        register.read(register.send(), "unknown");

        assertThatThrownBy(() -> register.read(register.send(), "b")).hasMessageContaining("P2 or P3");
    }

    @Test
    void aDeleteExplainsNothingOnceAWriteHasFollowedIt() {
        register.acknowledged(register.write(null));
        register.read(register.send(), null);
        register.acknowledged(register.write("a"));

        assertThatThrownBy(() -> register.read(register.send(), null)).hasMessageContaining("no delete explains");
    }

    @Test
    void aRefusedWriteIsNeverRead() {
        register.refused(register.write("a"));

        assertThatThrownBy(() -> register.read(register.send(), "a")).hasMessageContaining("P4");
    }
}
