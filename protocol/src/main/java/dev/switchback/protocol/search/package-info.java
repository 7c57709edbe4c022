/** Search indexes: their plans, orders and reports, and a search on its way through an agent. */
@NullMarked
package dev.switchback.protocol.search;

import org.jspecify.annotations.NullMarked;
