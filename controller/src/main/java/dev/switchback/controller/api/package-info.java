/** The endpoints for operators, the console and other nodes. */
@NullMarked
package dev.switchback.controller.api;

import org.jspecify.annotations.NullMarked;
