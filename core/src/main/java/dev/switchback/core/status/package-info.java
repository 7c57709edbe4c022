/** What operators are told. It tries commands on the rules, so that it advises only what they accept. */
@NullMarked
package dev.switchback.core.status;

import org.jspecify.annotations.NullMarked;
