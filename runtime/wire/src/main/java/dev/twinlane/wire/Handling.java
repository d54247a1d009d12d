package dev.twinlane.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** One kind of {@link Entry}'s row in {@link EntryKinds}. No column has a default. */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Handling {
  /** Who may ask for it to be logged. The leader refuses it from anyone else. */
  Origin from();

  /** Which replicas are sent it, and must apply it. */
  Replicas replicas();

  /** Whether a log node's state of the lane must apply it. */
  boolean laneState();

  /** Whether the audit trail keeps it. Only what is frequent and explains no order is left out. */
  boolean audited();

  /** Where an entry comes from. */
  enum Origin {
    /** The lane's leader decides it alone. */
    LEADER,
    /** It is part of a command. */
    OPERATOR,
    /** A worker or a log node proposes it. */
    WORKER,
    /** A log node proposes it. */
    LOG_NODE,
    /** Only old logs hold it. */
    NOBODY
  }

  /** Whose replicas need an entry. */
  enum Replicas {
    NONE,
    /** Those of the strategy that it names as an {@link Entry.Addressed}. */
    ONE,
    ALL
  }
}
