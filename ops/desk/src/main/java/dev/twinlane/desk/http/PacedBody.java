package dev.twinlane.desk.http;

import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/** A body that fails if it trickles, since others may be waiting for its room. */
final class PacedBody extends Request.Wrapper {
  private static final long GRACE_SECONDS = 30;
  private static final long LEAST_BYTES_A_SECOND = 16 << 10;

  private final long startNs = System.nanoTime();

  PacedBody(Request request) {
    super(request);
  }

  @Override
  public Content.@Nullable Chunk read() {
    long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNs) - GRACE_SECONDS;
    return Request.getContentBytesRead(getWrapped()) < seconds * LEAST_BYTES_A_SECOND
        ? Content.Chunk.from(new Refusal(408, "the request came at under 16 KiB a second"))
        : super.read();
  }
}
