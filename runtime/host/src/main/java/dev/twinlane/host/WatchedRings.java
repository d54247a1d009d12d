package dev.twinlane.host;

import java.util.ArrayList;

/** The rings by which frames reach one host. Only the host's thread touches it. */
final class WatchedRings {
  private record Watched(TlsLink link, FrameRing.Reader ring) {}

  private final ArrayList<Watched> all = new ArrayList<>();
  private boolean watching;

  void add(TlsLink link, FrameRing.Reader ring) {
    all.add(new Watched(link, ring));
    ring.setWatching(watching);
  }

  void remove(TlsLink link) {
    all.removeIf(each -> each.link.equals(link));
  }

  /** Says whether the thread spins. Before it blocks, it must ask {@link #haveFrames} once more. */
  void setWatching(boolean value) {
    if (watching != value) {
      watching = value;
      all.forEach(each -> each.ring.setWatching(value));
    }
  }

  boolean haveFrames() {
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).ring.hasFrames()) {
        return true;
      }
    }
    return false;
  }

  void read() {
    for (int i = 0; i < all.size(); i++) {
      all.get(i).link.readRing();
    }
  }
}
