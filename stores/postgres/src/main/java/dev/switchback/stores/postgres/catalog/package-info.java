/**
 * The user's tables, as the catalog describes them. A caller brings the session, and decides whether its transaction
 * commits.
 */
@NullMarked
package dev.switchback.stores.postgres.catalog;

import org.jspecify.annotations.NullMarked;
