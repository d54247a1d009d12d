package dev.twinlane.cli.author;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.desk.ShadowRoutes;
import dev.twinlane.desk.client.ApiClients;
import dev.twinlane.desk.client.Bulletin;
import dev.twinlane.replay.Comparison;
import dev.twinlane.replay.LiveShadow;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.UUID;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** Keeps both desks told of how one shadow stands. The shadow goes on whether they hear or not. */
final class ShadowReports implements AutoCloseable {
  private final String id = UUID.randomUUID().toString();
  private final LiveShadow shadow;
  private final String strategy;
  private final String jar;
  private final String files;
  private @Nullable ApiClients api;
  private @Nullable Bulletin bulletin;
  private String ending = "failed; its output says how";

  ShadowReports(LiveShadow shadow, String strategy, Path jar, Path directory) {
    this.shadow = shadow;
    this.strategy = strategy;
    this.jar = String.valueOf(jar.getFileName());
    files = directory.toAbsolutePath().toString();
  }

  void start(@Nullable Path cluster, @Nullable Credentials credentials, PrintStream out) {
    if (cluster == null || credentials == null) {
      out.println(
          "The desks will not list it. That takes --cluster and an operator's --credentials.");
      return;
    }
    api = new ApiClients(cluster, credentials, out);
    bulletin =
        new Bulletin(
            api,
            ShadowRoutes.REPORT,
            standing(false, "running"),
            cause -> out.println("WARNING a desk does not hear of this shadow: " + cause));
  }

  void update(String state) {
    if (bulletin != null) {
      bulletin.post(standing(false, state));
    }
  }

  void onEnded(String how) {
    ending = how;
  }

  private ShadowRoutes.Standing standing(boolean ended, String state) {
    Comparison.Score score = shadow.score();
    return new ShadowRoutes.Standing(
        id,
        strategy,
        jar,
        ended,
        state,
        score.timeNs(),
        score.same(),
        score.onlyLive(),
        score.onlyNew(),
        score.livePnl(),
        score.newPnl(),
        score.firstDifference(),
        files);
  }

  @Override
  public void close() {
    if (bulletin != null) {
      bulletin.post(standing(true, ending));
    }
    CloseHelper.closeAll(bulletin, api);
  }
}
