package dev.twinlane.admin.audit;

import dev.twinlane.node.admin.Reported;
import java.util.Optional;

/**
 * What the running nodes say of a lane's record, which its files cannot.
 *
 * @param doubt why the exchange may hold more than the record, however whole that is
 */
record Coverage(Optional<String> doubt, Reported reported, Reported settled) {
  static final Coverage OF_FILES = new Coverage(Optional.empty(), Reported.UNKNOWN);

  Coverage(Optional<String> doubt, Reported reported) {
    this(doubt, reported, reported);
  }

  /** A reader that will go on from the end must not pass a report that is still to come. */
  Coverage under(Filter filter) {
    return filter.byOwnTime() ? new Coverage(doubt, settled) : this;
  }
}
