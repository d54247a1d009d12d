package dev.twinlane.desk;

import dev.twinlane.desk.http.Refusal;
import dev.twinlane.desk.http.Response;
import dev.twinlane.desk.http.Route;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.webjars.WebJarVersionLocator;

/**
 * The dashboard's files, which are the resources under {@code web/} beside this class, and its
 * libraries'.
 */
final class Pages {
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]+\\.([a-z]+)");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml");

  private static final WebJarVersionLocator WEB_JARS = new WebJarVersionLocator();
  private static final Map<String, String> LIBRARIES =
      Map.of(
          "preact.js", "/" + WEB_JARS.fullPath("preact", "dist/preact.module.js"),
          "uplot.js", "/" + WEB_JARS.fullPath("uplot", "dist/uPlot.esm.js"),
          "uplot.css", "/" + WEB_JARS.fullPath("uplot", "dist/uPlot.min.css"));

  private static final Set<String> SIGN_IN_FILES =
      Set.of("/web/sign-in.js", "/web/api.js", "/web/page.css", "/web/icon.svg");

  private Pages() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/", request -> file("index.html")),
        Route.get("/web/{file}", request -> file(request.text("file"))));
  }

  /** Returns the sign-in page, or one of its files. */
  static Optional<Response> forStrangers(String path) throws IOException {
    if (path.equals("/")) {
      Response page = file("sign-in.html");
      return Optional.of(
          new Response(401, page.contentType(), page.length(), page.body(), false, List.of(), ""));
    }
    return SIGN_IN_FILES.contains(path)
        ? Optional.of(file(path.substring("/web/".length())))
        : Optional.empty();
  }

  private static Response file(String name) throws IOException {
    Matcher parts = NAME.matcher(name);
    String type = parts.matches() ? TYPES.get(parts.group(1)) : null;
    String resource = LIBRARIES.getOrDefault(name, "web/" + name);
    try (InputStream file = type == null ? null : Pages.class.getResourceAsStream(resource)) {
      if (type == null || file == null) {
        throw new Refusal(404, "there is no file named " + name);
      }
      return Response.of(type, file.readAllBytes());
    }
  }
}
