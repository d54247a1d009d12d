package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Credentials;
import dev.twinlane.admin.client.Users;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpCookie;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;

/** Decides whose a request is: by its name and secret, or by the cookie of a session. */
public final class Admission {
  static final String SIGN_IN = "/api/sign-in";
  static final String SIGN_OUT = "/api/sign-out";

  private final String cluster;
  private final String cookieName;
  private final Supplier<Users> users;
  private final Sessions sessions;

  public Admission(int clusterId, String desk, Supplier<Users> users, Sessions sessions) {
    cluster = Integer.toString(clusterId);
    // A browser keeps one set of cookies for all the ports of a host.
    cookieName = "twinlane." + cluster + "." + desk;
    this.users = users;
    this.sessions = sessions;
  }

  /** Returns the user, or nothing for a stranger. Throws a {@link Refusal} at another cluster's. */
  Optional<Users.User> user(Request request) {
    HttpFields headers = request.getHeaders();
    if (!cluster.equals(Objects.requireNonNullElse(headers.get(Headers.CLUSTER), cluster))) {
      throw new Refusal(421, "this is another cluster's desk");
    }
    String authorization = headers.get("Authorization");
    if (authorization != null) {
      return Credentials.ofHeader(authorization).flatMap(given -> users.get().authenticate(given));
    }
    return token(request)
        .flatMap(sessions::find)
        .filter(user -> users.get().users().contains(user));
  }

  /** Returns the cookie of a new session. A session cannot be renewed without the secret. */
  HttpCookie signIn(Request request, Users.User user) {
    if (!request.getHeaders().contains("Authorization")) {
      throw new Refusal(401, "signing in takes a name and a secret");
    } else if (user.role() == Users.Role.PUBLISHER) {
      throw new Refusal(403, user.name() + " is a publisher, and can only send signals");
    }
    return cookie(request, sessions.open(user), Sessions.LIFE.toSeconds());
  }

  /** Ends the request's session, and returns the cookie that makes the browser forget it. */
  HttpCookie signOut(Request request) {
    token(request).ifPresent(sessions::close);
    return cookie(request, "", 0);
  }

  /**
   * A browser may send its user's cookie with another site's requests too. Such a site cannot send
   * these types without asking leave first, which is never given; its Origin also gives it away.
   */
  static void checkOrigin(Request request, String contentType) {
    HttpFields headers = request.getHeaders();
    String origin = headers.get("Origin");
    String type = Objects.requireNonNullElse(headers.get("Content-Type"), "");
    if (origin != null
        && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(headers.get("Host"))) {
      throw new Refusal(403, "a page from another site may not act here");
    } else if (!type.split(";", -1)[0].strip().equalsIgnoreCase(contentType)) {
      throw new Refusal(415, "an action needs Content-Type: " + contentType);
    }
  }

  private Optional<String> token(Request request) {
    return Request.getCookies(request).stream()
        .filter(cookie -> cookie.getName().equals(cookieName))
        .map(HttpCookie::getValue)
        .findAny();
  }

  /** It is Lax, so that the link from the other desk's page arrives signed in. */
  private HttpCookie cookie(Request request, String token, long seconds) {
    return HttpCookie.build(cookieName, token)
        .path("/")
        .maxAge(seconds)
        .httpOnly(true)
        .secure(request.isSecure())
        .sameSite(HttpCookie.SameSite.LAX)
        .build();
  }
}
