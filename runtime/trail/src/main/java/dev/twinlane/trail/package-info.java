/** The audit trail: what is kept for good of each order, and how it is found. */
package dev.twinlane.trail;
