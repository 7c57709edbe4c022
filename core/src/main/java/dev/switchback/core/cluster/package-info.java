/** The rules for what outlasts a migration: nodes, stores, services, tokens and freeze windows. */
@NullMarked
package dev.switchback.core.cluster;

import org.jspecify.annotations.NullMarked;
