package dev.twinlane.lab.child;

import dev.twinlane.desk.DeskServer;

/** A production desk that ends when the lab does. */
public final class DeskMain {
  private DeskMain() {}

  /** Takes the cluster's directory and the desk's name. */
  public static void main(String[] args) {
    AilingNode.listen();
    DeskServer.main(args);
  }
}
