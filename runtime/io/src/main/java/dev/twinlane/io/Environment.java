package dev.twinlane.io;

import java.io.IOException;
import java.util.random.RandomGenerator;

/** All that an {@link Agent} may touch. Real hosts and the simulator each implement it. */
public interface Environment {
  /** Returns monotonic time, always positive. It cannot be compared between processes. */
  long nowNs();

  /** Returns the wall clock, which may jump. No lease or lane may depend on it. */
  default long wallClockMs() {
    return Math.floorDiv(wallClockNs(), 1_000_000);
  }

  /** Returns the wall clock since 1970 in UTC, for a venue that shares no other clock with us. */
  long wallClockNs();

  Network network();

  /** Starts to connect to something outside the cluster. The handler hears how that ends. */
  ByteStream openStream(ByteStream.Target target, ByteStream.Handler handler);

  /**
   * Opens a UDP socket for as long as the agent lives. Port 0 is any free one. If the address is a
   * multicast group's, it is joined on the interface of that name.
   */
  Datagrams openDatagrams(Datagrams.Place at, String networkInterface, Datagrams.Handler handler)
      throws IOException;

  /** Returns this agent's directory on the node's data disk. */
  Disk disk();

  /** Returns this agent's directory on storage that outlives the node's data disk. */
  Disk archive();

  /** Returns a directory in memory, which survives a crash of the process but not a reboot. */
  Disk scratch();

  /** Names the machine and the place of {@link #scratch} on it. A reboot does not change it. */
  String machine();

  /** Starts a thread for blocking work. */
  Background background(String name);

  /** Starts a thread for work that touches no disk, and so goes on while the disk is stalled. */
  default Background computingBackground(String name) {
    return background(name);
  }

  /** Starts a thread for short blocking work that an order waits for. */
  default Background urgentBackground(String name) {
    return background(name);
  }

  /** Like {@link #background}, for long work that no order waits for. It takes no busy core. */
  default Background bulkBackground(String name) {
    return background(name);
  }

  /** Returns what any thread of the process may run to have this agent polled soon. */
  Runnable waker();

  /** Returns the agent's way to the other cores of its process. */
  JobPool jobPool();

  /** Returns randomness that differs in every life of the process. */
  RandomGenerator random();

  /** Tells the operator of a normal event. */
  void note(String message);

  /** Tells the operator of something that needs attention. */
  void alarm(About about, String message);

  /** Raises an alarm about the node itself. */
  default void alarm(String message) {
    alarm(About.NONE, message);
  }

  /** Like {@link #note}, for the timeline: who leads and trades, and why. It may be rationed. */
  default void event(Event.Kind kind, About about, long atNs, String message) {
    note(message);
  }

  /** Tells of an event that happens now. */
  default void event(Event.Kind kind, About about, String message) {
    event(kind, about, nowNs(), message);
  }

  /** Counts an order that a tick caused, and that should reach the venue at this age. */
  default void orderSent(long ageNs) {}

  /** Marks a milestone of the entries up to {@code position}, for whoever is timing the stages. */
  default void passed(Milestone milestone, long position) {}

  /**
   * Says whether orders wait for this agent, as they do until it says otherwise. A thread that
   * spins takes power from the core beside it, so the host spins only for such an agent.
   */
  default void setUrgent(boolean urgent) {}
}
