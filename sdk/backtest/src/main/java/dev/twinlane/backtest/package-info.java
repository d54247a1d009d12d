/** Runs one strategy over a market data file. */
package dev.twinlane.backtest;
