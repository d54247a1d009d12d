package dev.twinlane.api;

/** A trading strategy. */
public interface Strategy {}
