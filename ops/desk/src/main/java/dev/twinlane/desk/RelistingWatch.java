package dev.twinlane.desk;

import dev.twinlane.admin.fleet.Relisting;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Finishes a change of a symbol that the venue has taken and some strategies lack, as when a desk
 * died halfway.
 */
final class RelistingWatch implements AutoCloseable {
  private static final int LOOK_SECONDS = 5;
  private static final String UNFINISHED =
      "a change of a symbol may not have reached every strategy: ";

  private final Desk desk;
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private volatile long finishedRevision;
  private List<String> lacking = List.of();
  private String trouble = "";

  RelistingWatch(Desk desk) {
    this.desk = desk;
  }

  void start() {
    var unused =
        thread.scheduleWithFixedDelay(this::look, LOOK_SECONDS, LOOK_SECONDS, TimeUnit.SECONDS);
  }

  /** Finishes at once, since the day is about to open. */
  void finishFor(String user, int timeoutSeconds) throws IOException {
    if (desk.knownSymbols().fresh().table().revision() != finishedRevision) {
      try {
        new SymbolRoutes(desk).relisting(user, timeoutSeconds).finish();
      } catch (IOException | BadInputException failure) {
        throw new IOException(UNFINISHED + Failures.reason(failure), failure);
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void look() {
    try {
      long revision = desk.knownSymbols().fresh().table().revision();
      if (revision == finishedRevision) {
        return;
      }
      Relisting relisting = new SymbolRoutes(desk).relisting(desk.name(), 0);
      List<String> before = lacking;
      lacking = relisting.unfinished();
      if (lacking.isEmpty()) {
        finishedRevision = revision;
      } else if (lacking.equals(before)) {
        // A command that was still at work would have got further.
        List<String> left = relisting.finish();
        if (!left.isEmpty()) {
          throw new IOException(String.join("; ", left));
        }
      }
      trouble = "";
    } catch (IOException | RuntimeException failure) {
      // An executor would end the looks, and tell nobody.
      String cause = Failures.reason(failure);
      if ((!lacking.isEmpty() || Failures.isBug(failure)) && !cause.equals(trouble)) {
        trouble = cause;
        desk.console().alarm(desk.name(), UNFINISHED + cause);
      }
    }
  }
}
