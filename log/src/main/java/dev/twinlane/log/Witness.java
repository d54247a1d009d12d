package dev.twinlane.log;

import dev.twinlane.io.Agent;
import dev.twinlane.io.Environment;
import java.util.List;

/** The third member of every lane, at the endpoint {@code witness}. */
public final class Witness implements Agent {
  public Witness(Environment environment, LogConfig config) {}

  @Override
  public long poll(long nowNs) {
    throw new UnsupportedOperationException();
  }

  /** Returns each lane's status. */
  public List<MemberStatus> status() {
    throw new UnsupportedOperationException();
  }

  /** Ends recovery on an operator's word that the disk is current. Returns a refusal, or empty. */
  public String vouch() {
    throw new UnsupportedOperationException();
  }
}
