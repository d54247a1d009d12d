/** Market data from a FIX venue. */
package dev.twinlane.gateway.data;
