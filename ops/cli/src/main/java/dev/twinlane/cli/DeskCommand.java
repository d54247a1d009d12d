package dev.twinlane.cli;

import dev.twinlane.desk.Timeouts;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.http.Reply;
import dev.twinlane.desk.http.Response;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that goes through the HTTP API. */
public abstract class DeskCommand extends ClusterCommand {
  /** The desk ends an action by its timeout, and then still has to say so. */
  private static final int GRACE_SECONDS = 5;

  @Mixin CredentialsOption credentials = new CredentialsOption();

  @Option(names = "--json", description = "Prints JSON.")
  protected boolean json;

  protected DeskCommand(PrintStream out, int timeoutSeconds) {
    super(out, timeoutSeconds);
  }

  /** Does the command and returns its exit code. */
  protected abstract int run(ApiClients api) throws IOException;

  @Override
  public Integer call() throws IOException {
    Ranges.check("--timeout", timeoutSeconds, 1, Timeouts.MAX_SECONDS);
    PrintStream alarms = System.err;
    try (ApiClients api =
        new ApiClients(cluster.directory, credentials.find(cluster.directory), alarms)) {
      return run(api);
    }
  }

  /**
   * Asks for a report, and prints it. {@code query} holds keys and values in turn; a key with an
   * empty value is left out.
   */
  protected final int show(ApiClients api, String path, Object... query) throws IOException {
    return print(api.best().ask(target(path, query), null, patience()));
  }

  protected final int print(Reply report) throws IOException {
    return print(report.as(format()));
  }

  protected final Duration patience() {
    return Duration.ofSeconds(timeoutSeconds + GRACE_SECONDS);
  }

  protected final String target(String path, Object... query) {
    return extend(path + "?format=" + format().label(), query);
  }

  /** Adds keys and values to a target that already has its question mark. */
  protected static String extend(String start, Object... query) {
    StringBuilder target = new StringBuilder(start);
    for (int i = 0; i < query.length; i += 2) {
      String value = URLEncoder.encode(query[i + 1].toString(), StandardCharsets.UTF_8);
      target.append(value.isEmpty() ? "" : "&" + query[i] + "=" + value);
    }
    return target.toString();
  }

  protected final int print(Response response) throws IOException {
    response.body().writeTo(out);
    out.flush();
    return response.good() ? 0 : 1;
  }

  private Reply.Format format() {
    return json ? Reply.Format.PRETTY : Reply.Format.TEXT;
  }
}
