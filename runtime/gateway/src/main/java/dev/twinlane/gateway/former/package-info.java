/** Applies the entries that a gateway logged under cluster version 3. */
package dev.twinlane.gateway.former;
