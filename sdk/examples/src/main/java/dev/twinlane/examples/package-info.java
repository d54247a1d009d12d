/** Example strategies, written against the API alone. */
package dev.twinlane.examples;
