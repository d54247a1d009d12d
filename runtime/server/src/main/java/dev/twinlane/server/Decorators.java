package dev.twinlane.server;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import dev.twinlane.node.WorkerHooks;

/** Ways to watch or disturb a node from within. All are called on the endpoint's own thread. */
public interface Decorators {
  Decorators NONE = new Decorators() {};

  /** Returns the environment that the endpoint's agent will see: its clocks, network and disks. */
  default Environment environment(String endpoint, Environment real) {
    return real;
  }

  /** Returns the agent that is polled in place of {@code real}. */
  default Agent agent(String endpoint, Agent real) {
    return real;
  }

  /** Returns the hooks for one lane of a worker. */
  default WorkerHooks workerHooks(String endpoint) {
    return new WorkerHooks() {};
  }
}
