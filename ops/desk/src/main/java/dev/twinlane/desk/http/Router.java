package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Effects;
import dev.twinlane.admin.client.Users;
import dev.twinlane.admin.fleet.SpentKeyException;
import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes an authenticated request to its route. Every action passes the check of its role here. */
public final class Router {
  /** None of these starts a strategy, or ends a restraint that an operator gave it. */
  private static final Set<String> RISK_ACTIONS =
      Set.of(
          "/api/apply-groups",
          "/api/set-group",
          "/api/resume-group",
          "/api/halt",
          "/api/pause",
          "/api/cancel",
          "/api/flatten",
          Route.UPLOADS + "reconcile",
          Route.UPLOADS + "plan");

  /** A command asks for the reach to choose a desk. */
  private static final Set<String> PUBLISHER_PATHS = Set.of(Route.SIGNAL, "/api/reach", "/api/me");

  private final List<Route> routes;
  private final ActionLog actions;
  private final Consumer<Throwable> onBug;

  public Router(List<Route> routes, ActionLog actions, Consumer<Throwable> onBug) {
    this.routes = List.copyOf(routes);
    this.actions = actions;
    this.onBug = onBug;
  }

  public List<Route> routes() {
    return routes;
  }

  public Response answer(Users.User user, String method, URI target, byte[] body)
      throws IOException {
    return answer(user, method, target, body, null);
  }

  Response answer(
      Users.User user, String method, URI target, byte[] body, @Nullable String lastEventId)
      throws IOException {
    try {
      String path = Objects.requireNonNullElse(target.getPath(), "");
      Route route = find(user, method, path);
      Map<String, String> values = query(route, target.getRawQuery());
      values.putAll(route.match(path).orElseThrow());
      if (lastEventId != null && route.kind() == Route.Kind.STREAM) {
        values.put(Route.AFTER, lastEventId);
      }
      Request request = new Request(user, values, body);
      Reply.Format.of(request);
      if (method.equals(Route.GET)
          || route.kind() == Route.Kind.UPLOAD
          || route.kind() == Route.Kind.SIGNAL) {
        return route.handler().handle(request);
      }
      String action = actionAt(path);
      String asked = new String(body, StandardCharsets.UTF_8);
      return actions.record(
          new ActionLog.Wish(request.author(), action, asked, route.kind() == Route.Kind.URGENT),
          () -> {
            if (route.kind() != Route.Kind.URGENT) {
              Deadline.require(request.text(Deadline.KEY));
            }
            return Effects.watch(() -> route.handler().handle(request));
          },
          Response::text);
    } catch (Refusal refusal) {
      return Response.problem(refusal.status(), String.valueOf(refusal.getMessage()));
    } catch (SpentKeyException spent) {
      return Response.keySpent(Failures.reason(spent));
    } catch (BadInputException mistake) {
      return Response.problem(400, Failures.reason(mistake));
    } catch (ActionLog.Unrecorded unrecorded) {
      return Response.notStarted(Failures.reason(unrecorded));
    } catch (IOException | RuntimeException failure) {
      if (Failures.isBug(failure)) {
        onBug.accept(failure);
        return Response.problem(500, "the desk failed at this request; its output says how");
      }
      return Response.problem(503, Failures.reason(failure));
    }
  }

  /** Returns the route, or throws a {@link Refusal} if there is none that this user may take. */
  Route find(Users.User user, String method, String path) {
    List<Route> here = routes.stream().filter(route -> route.match(path).isPresent()).toList();
    if (here.isEmpty()) {
      throw new Refusal(404, "there is nothing at " + path);
    }
    Route found =
        here.stream()
            .filter(route -> route.method().equals(method))
            .findFirst()
            .orElseThrow(() -> new Refusal(405, path + " takes " + here.get(0).method()));
    try {
      checkRole(user, method, path);
    } catch (Refusal refusal) {
      if (!method.equals(Route.GET)) {
        actions.recordRefusal(
            user.name(), actionAt(found.path()), String.valueOf(refusal.getMessage()));
      }
      throw refusal;
    }
    return found;
  }

  private static String actionAt(String path) {
    return path.replaceFirst("^/api/", "").replace('/', ' ');
  }

  private static void checkRole(Users.User user, String method, String path) {
    if (user.role() == Users.Role.PUBLISHER && !PUBLISHER_PATHS.contains(path)) {
      throw new Refusal(403, user.name() + " is a publisher, and can only send signals");
    } else if (!method.equals(Route.GET) && user.role() == Users.Role.VIEWER) {
      throw new Refusal(403, user.name() + " is a viewer, and can change nothing");
    } else if (!method.equals(Route.GET)
        && user.role() == Users.Role.RISK
        && !RISK_ACTIONS.contains(path)) {
      throw new Refusal(
          403,
          user.name()
              + " has the risk role, which can only change groups, halt, pause, cancel, flatten and reconcile");
    }
  }

  private static Map<String, String> query(Route route, @Nullable String query) {
    Map<String, String> values = new HashMap<>();
    for (String pair : Objects.requireNonNullElse(query, "").split("&", -1)) {
      if (pair.isEmpty()) {
        continue;
      }
      String[] parts = pair.split("=", 2);
      String key = URLDecoder.decode(parts[0], StandardCharsets.UTF_8);
      String value = parts.length == 1 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8);
      if (!route.keys().contains(key)) {
        String known = route.keys().isEmpty() ? "none" : String.join(", ", route.keys());
        throw new BadInputException("unknown key " + key + "; " + route.path() + " takes " + known);
      } else if (values.put(key, value) != null) {
        throw new BadInputException(key + " is given twice");
      }
    }
    return values;
  }
}
