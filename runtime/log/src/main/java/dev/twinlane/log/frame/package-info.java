/** What members send each other most often, and how batches are made small for the way. */
package dev.twinlane.log.frame;
