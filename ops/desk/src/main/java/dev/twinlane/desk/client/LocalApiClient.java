package dev.twinlane.desk.client;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import dev.twinlane.desk.Desk;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import dev.twinlane.desk.http.Router;
import dev.twinlane.host.Console;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Names;
import dev.twinlane.io.Site;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/**
 * The same routes, run in this process with a key that the cluster's directory holds. It needs no
 * desk process, only the nodes.
 */
final class LocalApiClient implements ApiClient {
  private final Path directory;
  private final String holder;
  private final @Nullable Credentials credentials;
  private final PrintStream alarms;
  private @Nullable Desk desk;
  private @Nullable Router router;

  private LocalApiClient(
      Path directory, String holder, @Nullable Credentials credentials, PrintStream alarms) {
    this.directory = directory;
    this.holder = holder;
    this.credentials = credentials;
    this.alarms = alarms;
  }

  /** Returns one if the operator's key, or a desk's, can be read. */
  static Optional<ApiClient> find(
      Path directory, @Nullable Credentials credentials, PrintStream alarms) {
    return Stream.of(Names.OPERATOR, Names.desk(Site.NORTH), Names.desk(Site.SOUTH))
        .filter(holder -> ClusterFiles.hasKey(directory, holder))
        .findFirst()
        .map(holder -> new LocalApiClient(directory, holder, credentials, alarms));
  }

  @Override
  public String name() {
    return "this machine";
  }

  @Override
  public Response send(String target, byte @Nullable [] body, Duration timeout) throws IOException {
    Users.User user = user();
    return router()
        .answer(
            user,
            body == null ? Route.GET : Route.POST,
            URI.create(target),
            body == null ? new byte[0] : body);
  }

  @Override
  public synchronized void close() {
    if (desk != null) {
      CloseHelper.closeAll(desk, desk.console());
    }
  }

  private synchronized Router router() {
    if (router == null) {
      desk = new Desk(directory, holder, new Console(alarms));
      router = desk.router();
    }
    return router;
  }

  /** Whoever can read the key may do anything, and without credentials goes by their login. */
  private Users.User user() {
    if (credentials == null) {
      String login =
          System.getProperty("user.name").replaceAll("^[^\\p{L}\\p{N}]+|[^\\p{L}\\p{N}._-]", "");
      return Users.operator((login.isEmpty() ? "unknown" : login) + "@key");
    }
    return Users.read(directory)
        .authenticate(credentials)
        .orElseThrow(
            () ->
                new BadInputException(
                    "the credentials of " + credentials + " are wrong or revoked"));
  }
}
