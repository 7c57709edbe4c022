/** PostgreSQL's lexical rules, for every part that has to read SQL without a server. */
@NullMarked
package dev.switchback.protocol.sql;

import org.jspecify.annotations.NullMarked;
