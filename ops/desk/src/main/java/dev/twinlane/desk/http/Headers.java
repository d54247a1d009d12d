package dev.twinlane.desk.http;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The API's own HTTP headers. */
public final class Headers {
  /** A client that names its cluster in this is refused by any other's desk. */
  public static final String CLUSTER = "Twinlane-Cluster";

  /** Is {@code true} or {@code false}, as {@link Response#good}. */
  public static final String GOOD = "Twinlane-Good";

  /** Holds {@link Response#gaps}, one to a line, encoded as a query's value is. */
  public static final String GAPS = "Twinlane-Gaps";

  /** Holds {@link Response#until}. */
  public static final String UNTIL = "Twinlane-Until";

  private static final int MOST_GAPS = 10;

  private Headers() {}

  static String encode(List<String> gaps) {
    return URLEncoder.encode(
        String.join("\n", gaps.stream().limit(MOST_GAPS).toList()), StandardCharsets.UTF_8);
  }

  public static List<String> gaps(@Nullable String header) {
    return header == null
        ? List.of()
        : URLDecoder.decode(header, StandardCharsets.UTF_8).lines().toList();
  }
}
