/** What operators can see of a running strategy. None of it changes a replica's hash. */
package dev.twinlane.engine.insight;
