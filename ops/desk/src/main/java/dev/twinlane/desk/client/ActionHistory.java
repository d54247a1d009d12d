package dev.twinlane.desk.client;

import dev.twinlane.desk.AccessRoutes;
import dev.twinlane.desk.http.ActionLog;
import dev.twinlane.host.Failures;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Merges the records of both desks with that of the commands that needed none. */
public final class ActionHistory {
  private ActionHistory() {}

  public static AccessRoutes.Actions gather(ApiClients api, int limit, Duration patience)
      throws IOException {
    Map<String, ActionLog.Action> byId = new HashMap<>();
    List<String> gaps = new ArrayList<>();
    List<ApiClient> all = Stream.concat(api.desks().stream(), api.local().stream()).toList();
    for (ApiClient client : all) {
      try {
        client
            .read(
                client.ask("/api/actions?limit=" + limit, null, patience),
                AccessRoutes.Actions.class)
            .actions()
            .forEach(action -> byId.put(action.id(), action));
      } catch (IOException | UncheckedIOException e) {
        gaps.add(Failures.reason(e));
      }
    }
    return new AccessRoutes.Actions(
        byId.values().stream()
            .sorted(Comparator.comparing(ActionLog.Action::time).reversed())
            .limit(limit)
            .toList(),
        gaps);
  }
}
