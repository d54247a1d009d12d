package dev.twinlane.cli;

import dev.twinlane.desk.client.ApiClient;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.PinnedAction;
import dev.twinlane.desk.http.Route;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import picocli.CommandLine.Option;

/** A command that changes the cluster. The desk records it under the user's name. */
public abstract class DeskAction extends DeskCommand {
  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "For whom you act. It is recorded as NAME via USER.")
  String operator = "";

  protected DeskAction(PrintStream out, int timeoutSeconds) {
    super(out, timeoutSeconds);
  }

  /** Asks for an action, and prints the answer. An action may wait twice for the cluster. */
  protected final int act(ApiClients api, String path, Object body) throws IOException {
    return act(api.best(), path, body, patience().plusSeconds(timeoutSeconds));
  }

  protected final int act(ApiClient desk, String path, Object body, Duration patience)
      throws IOException {
    PinnedAction pinned =
        PinnedAction.of(desk, target(path, Route.OPERATOR, operator), body, patience());
    return print(desk.ask(pinned.target(), pinned.body(), patience));
  }

  /** Returns a target that says for whom the user acts, and is answered in JSON. */
  protected final String signed(String path) {
    return operator.isEmpty() ? path : extend(path + "?", Route.OPERATOR, operator);
  }
}
