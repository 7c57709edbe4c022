/** Keeps alike what no write carries between a link's stores: materialized views, and the tables of extensions. */
@NullMarked
package dev.switchback.agent.move.schema;

import org.jspecify.annotations.NullMarked;
