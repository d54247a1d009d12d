package dev.twinlane.server;

import dev.twinlane.host.Address;
import dev.twinlane.io.BadInputException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a site's desk runs.
 *
 * @param host its machine, as others name it
 * @param data where it keeps its records
 * @param routes the addresses that it dials, by endpoint, in place of the usual ones
 */
public record DeskConfig(String host, Address listen, Path data, Map<String, Address> routes) {
  public DeskConfig {
    if (host.isBlank() || listen.host().isBlank() || !data.isAbsolute()) {
      throw new BadInputException("a desk needs a host, and an absolute path for its data");
    }
    routes = Collections.unmodifiableMap(new TreeMap<>(Map.copyOf(routes)));
  }

  public boolean usesTls() {
    return !listen.staysOnMachine();
  }

  /** Returns the address for a browser, with no slash at its end. */
  public String url() {
    String name = usesTls() ? host : listen.host();
    String shown = name.contains(":") ? "[" + name + "]" : name;
    return (usesTls() ? "https://" : "http://") + shown + ":" + listen.port();
  }
}
