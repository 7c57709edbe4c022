package dev.switchback.stores.api;

import dev.switchback.protocol.routing.PortBackends;

/** Asks the routers, whose SQL port may have left a transaction open. */
public interface PortClaims {

    /** Those that no router says are its own, and none if the routers cannot be asked. It blocks. */
    PortBackends unclaimed(PortBackends backends);
}
