package dev.twinlane.server;

import dev.twinlane.host.Address;
import dev.twinlane.io.BadInputException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Where a site's desk runs.
 *
 * @param host its machine, as others name it
 * @param data where it keeps its records
 * @param routes the addresses that it dials, by endpoint, in place of the usual ones
 */
public record DeskConfig(String host, Address listen, Path data, Map<String, Address> routes) {
  private static final Pattern LOOPBACK = Pattern.compile("127(\\.\\d{1,3}){3}|::1");

  public DeskConfig {
    if (host.isBlank() || listen.host().isBlank() || !data.isAbsolute()) {
      throw new BadInputException("a desk needs a host, and an absolute path for its data");
    }
    routes = Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(routes)));
  }

  /** Only a literal loopback address goes without, since a name may resolve to anything. */
  public boolean usesTls() {
    return !LOOPBACK.matcher(listen.host()).matches();
  }

  /** Returns the address for a browser, with no slash at its end. */
  public String url() {
    String name = usesTls() ? host : listen.host();
    String shown = name.contains(":") ? "[" + name + "]" : name;
    return (usesTls() ? "https://" : "http://") + shown + ":" + listen.port();
  }
}
