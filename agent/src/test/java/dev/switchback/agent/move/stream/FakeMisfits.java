package dev.switchback.agent.move.stream;

/** A receiver's misfits, which a retry clears. */
public final class FakeMisfits implements Courier.Misfits {
    volatile boolean exist;

    @Override
    public boolean exist() {
        return exist;
    }

    @Override
    public void retry() {
        exist = false;
    }
}
