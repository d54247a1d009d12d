/**
 * The link between two members, its frequent frames, and how batches are made small for the way.
 */
package dev.twinlane.log.frame;
