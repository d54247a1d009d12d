/** A dialect to copy. */
package dev.twinlane.adapter.example;
