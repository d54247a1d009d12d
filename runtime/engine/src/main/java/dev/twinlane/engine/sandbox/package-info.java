/** Checks a strategy's code for determinism, and loads it with budgets written in. */
package dev.twinlane.engine.sandbox;
