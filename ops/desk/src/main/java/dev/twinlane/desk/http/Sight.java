package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Basis;
import java.util.List;

/** Says how far the sender of one request had seen the log. */
public interface Sight {
  /** {@code claimed} is the request's own word, which is empty if it gives none. */
  Basis basis(List<Long> claimed);
}
