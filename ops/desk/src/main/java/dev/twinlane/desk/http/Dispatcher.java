package dev.twinlane.desk.http;

import dev.twinlane.admin.client.Users;
import dev.twinlane.host.Failures;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.channels.NetworkChannel;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.eclipse.jetty.http.HttpCookie;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Promise;

/**
 * Takes each HTTP request of an admitted user to the {@link Router}. Reads, exports, streams,
 * actions, signals and halts each have their own {@link Budget}, so no number of the others can
 * keep a halt waiting.
 */
public final class Dispatcher extends Handler.Abstract {
  static final int MAX_WAITING = 1024;
  private static final int MAX_UNDELIVERED = 32;
  private static final Users.User PROBE =
      new Users.User("probe", Users.Role.VIEWER, "0".repeat(64));
  private static final long READMIT_NS = 1_000_000_000L;

  private static final Map<String, String> GUARDS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'self'; object-src 'none'; frame-ancestors 'none'; base-uri 'none';"
              + " form-action 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "X-Content-Type-Options",
          "nosniff",
          "Cache-Control",
          "no-store");

  /** An answer of up to this size goes into the socket whether or not the client reads. */
  private static final int SMALL_BYTES = 64 << 10;

  /** Gives a browser that has not signed in the page for that, and its files. */
  public interface SignInPage {
    Optional<Response> at(String path) throws IOException;
  }

  /** The connections that have yet to bring a whole request. */
  final ConnectionLimit waiting = new ConnectionLimit(MAX_WAITING);

  /** The connections whose clients have yet to read a large answer. */
  private final ConnectionLimit undelivered = new ConnectionLimit(MAX_UNDELIVERED);

  private final Map<Route.Kind, Budget> budgets = Budget.ofEachKind();

  /** The budgets bound its threads. */
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private final Admission admission;
  private final SignInPage signInPage;
  private final Router router;

  public Dispatcher(Admission admission, SignInPage signInPage, Router router) {
    this.admission = admission;
    this.signInPage = signInPage;
    this.router = router;
  }

  @Override
  public boolean handle(
      Request request, org.eclipse.jetty.server.Response response, Callback done) {
    Exchange exchange = new Exchange(request, response, done);
    exchange.attempt(exchange::admit);
    return true;
  }

  /** Answers what the server could not read as a request. */
  boolean onMalformed(Request request, org.eclipse.jetty.server.Response response, Callback done)
      throws IOException {
    String reason =
        response.getStatus() < 500
            ? String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE))
            : "the desk could not finish its answer";
    new Exchange(request, response, done).send(Response.problem(response.getStatus(), reason));
    return true;
  }

  @Override
  protected void doStop() {
    threads.shutdownNow();
  }

  private interface Step {
    void run() throws IOException;
  }

  /** One request, from its headers to the end of its answer. */
  private final class Exchange {
    private final Request request;
    private final org.eclipse.jetty.server.Response response;
    private final Connection connection;
    private final Callback done;

    /** Each gives back some room that the request holds. */
    private final Queue<Runnable> held = new ConcurrentLinkedQueue<>();

    Exchange(Request request, org.eclipse.jetty.server.Response response, Callback served) {
      this.request = request;
      this.response = response;
      connection = request.getConnectionMetaData().getConnection();
      done =
          Callback.from(
              () -> {
                giveBack();
                undelivered.remove(connection);
                waiting.add(connection);
              },
              served);
    }

    void attempt(Step step) {
      try {
        try {
          step.run();
        } catch (Refusal refusal) {
          send(Response.problem(refusal.status(), String.valueOf(refusal.getMessage())));
        }
      } catch (IOException | RuntimeException e) {
        done.failed(e);
      }
    }

    void admit() throws IOException {
      String path = Objects.requireNonNullElse(request.getHttpURI().getDecodedPath(), "");
      Users.User user = path.equals(Route.HEALTH) ? PROBE : admission.user(request).orElse(null);
      boolean post = request.getMethod().equals(Route.POST);
      if (user == null) {
        turnAway(path);
      } else if (post && (path.equals(Admission.SIGN_IN) || path.equals(Admission.SIGN_OUT))) {
        Admission.checkOrigin(request, Response.JSON);
        // It writes to the disk, which must hold up none of the threads that admit halts.
        work(user, enter(user, Route.Kind.ACTION, 0), () -> signInOrOut(user, path));
      } else {
        Route route = router.find(user, request.getMethod(), path);
        if (post) {
          Admission.checkOrigin(
              request, route.kind() == Route.Kind.UPLOAD ? Route.BYTES : Response.JSON);
        }
        readBody(user, route);
      }
    }

    private void signInOrOut(Users.User user, String path) throws IOException {
      HttpCookie cookie =
          path.equals(Admission.SIGN_IN)
              ? admission.signIn(request, user)
              : admission.signOut(request);
      org.eclipse.jetty.server.Response.addCookie(response, cookie);
      send(Response.json(Map.of("user", user.name())));
    }

    /** A browser that was challenged would show a prompt of its own, and never sign out again. */
    private void turnAway(String path) throws IOException {
      boolean browser = request.getHeaders().contains("Sec-Fetch-Mode");
      String why =
          browser && !request.getHeaders().contains("Authorization")
              ? "your sign-in has ended; reload the page to sign in again"
              : "the name or secret is wrong or missing";
      Optional<Response> page = browser ? signInPage.at(path) : Optional.empty();
      if (!browser) {
        response
            .getHeaders()
            .put("WWW-Authenticate", "Basic realm=\"Twinlane\", charset=\"UTF-8\"");
      }
      send(page.isPresent() ? page.get() : Response.problem(401, why));
    }

    private void readBody(Users.User user, Route route) {
      boolean chunked = request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
      long bytes = chunked ? route.maxBodyBytes() : Math.max(0, request.getLength());
      if (bytes > route.maxBodyBytes()) {
        throw tooLarge(route);
      }
      Budget budget = enter(user, route.kind(), Math.min(bytes, Route.MAX_JSON_BYTES));
      if (bytes <= Route.MAX_JSON_BYTES) {
        readAndAnswer(user, route, budget);
      } else {
        await(budget.bodies(), user, bytes, () -> readAndAnswer(user, route, budget));
      }
    }

    private Budget enter(Users.User user, Route.Kind kind, long bytes) {
      Budget budget = Objects.requireNonNull(budgets.get(kind));
      takeOrRefuse(budget.pending(), user, Budget.REQUEST_BYTES + bytes);
      // It may wait or work for longer than a connection may idle. A read that stalls still times
      // out.
      request.addIdleTimeoutListener(timeout -> false);
      return budget;
    }

    private static Refusal tooLarge(Route route) {
      return new Refusal(413, "a request may have at most " + route.maxBodyBytes() + " bytes");
    }

    private void readAndAnswer(Users.User user, Route route, Budget budget) {
      Content.Source.asByteArrayAsync(
          new PacedBody(request),
          route.maxBodyBytes(),
          Promise.Invocable.from(
              InvocationType.BLOCKING,
              (byte[] body, Throwable failure) ->
                  attempt(
                      () -> {
                        if (failure instanceof Refusal slow) {
                          throw slow;
                        } else if (failure != null) {
                          throw failure instanceof IllegalStateException
                              ? tooLarge(route)
                              : new Refusal(400, "the request broke off");
                        }
                        waiting.remove(connection);
                        answer(user, route, budget, body);
                      })));
    }

    private void answer(Users.User user, Route route, Budget budget, byte[] body) {
      String lastEventId = request.getHeaders().get("Last-Event-ID");
      Step step =
          () ->
              deliver(
                  user,
                  route,
                  router.answer(user, request.getMethod(), target(), body, lastEventId));
      long tokens = route.isWeighed() ? JsonTokens.count(body, route) : 0;
      if (tokens <= Budget.FEW_TOKENS) {
        work(user, budget, step);
      } else {
        await(budget.tokens(), user, tokens, () -> work(user, budget, step));
      }
    }

    private URI target() {
      try {
        return new URI(request.getHttpURI().getPathQuery());
      } catch (URISyntaxException e) {
        throw new Refusal(400, "the address is malformed: " + e.getReason());
      }
    }

    private void work(Users.User user, Budget budget, Step step) {
      if (budget.queues()) {
        await(budget.threads(), user, 1, step);
      } else {
        takeOrRefuse(budget.threads(), user, 1);
        start(step);
      }
    }

    private void await(Room room, Users.User user, long units, Step step) {
      room.take(
          user.name(),
          units,
          () -> {
            held.add(() -> room.giveBack(user.name(), units));
            start(step);
          });
    }

    private void takeOrRefuse(Room room, Users.User user, long units) {
      if (!room.tryTake(user.name(), units)) {
        throw new Refusal(503, "the desk is busy with other requests of this kind; try again");
      }
      held.add(() -> room.giveBack(user.name(), units));
    }

    private void giveBack() {
      for (Runnable one; (one = held.poll()) != null; ) {
        one.run();
      }
    }

    private void start(Step step) {
      try {
        threads.execute(() -> attempt(step));
      } catch (RejectedExecutionException stopping) {
        connection.getEndPoint().close(stopping);
      }
    }

    private void deliver(Users.User user, Route route, Response answer) throws IOException {
      if (answer.length() != Response.UNKNOWN) {
        send(answer);
        return;
      }
      // Clients that do not read must leave threads for the others. These two have their own.
      if (route.kind() != Route.Kind.EXPORT && route.kind() != Route.Kind.STREAM) {
        undelivered.add(connection);
      }
      stream(user, answer);
    }

    /**
     * A body that fails is not closed, or the client would take the part for the whole. So it goes
     * in chunks even to a client that closes the connection. HTTP/1.0 has none, so until the body
     * is whole, whatever ends the connection resets it.
     */
    private void stream(Users.User user, Response answer) throws IOException {
      describe(answer);
      if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0) {
        resetOnClose(true);
      } else {
        response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
      }
      try {
        answer.body().writeTo(whileAdmitted(user, Content.Sink.asOutputStream(response)));
      } catch (IOException e) {
        if (response.isCommitted()) {
          throw e;
        }
        response.getHeaders().remove(HttpHeader.TRANSFER_ENCODING);
        resetOnClose(false);
        throw new Refusal(503, Failures.reason(e));
      }
      resetOnClose(false);
      done.succeeded();
    }

    /** An answer that never ends must not outlast its user's revocation, or a change of role. */
    private OutputStream whileAdmitted(Users.User user, OutputStream sink) {
      return new FilterOutputStream(sink) {
        private long checkedNs = System.nanoTime();

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          if (System.nanoTime() - checkedNs > READMIT_NS) {
            checkedNs = System.nanoTime();
            if (!admission.user(request).equals(Optional.of(user))) {
              throw new IOException("the user is no longer admitted");
            }
          }
          out.write(bytes, offset, length);
        }
      };
    }

    private void resetOnClose(boolean reset) throws IOException {
      Object transport = connection.getEndPoint();
      while (transport instanceof EndPoint layer) {
        transport = layer.getTransport();
      }
      ((NetworkChannel) transport).setOption(StandardSocketOptions.SO_LINGER, reset ? 0 : -1);
    }

    void send(Response answer) {
      giveBack();
      describe(answer);
      if (answer.length() > SMALL_BYTES) {
        undelivered.add(connection);
      }
      // A refusal can precede the request's body. The server would then close the connection
      // unannounced, and the client, still writing or on its next request, would see a broken pipe.
      Callback drain = Callback.from(() -> Content.Source.consumeAll(request, done), done::failed);
      response.write(true, ByteBuffer.wrap(answer.bytes()), drain);
    }

    private void describe(Response answer) {
      response.setStatus(answer.status());
      HttpFields.Mutable headers = response.getHeaders();
      GUARDS.forEach(headers::put);
      headers.put("Content-Type", answer.contentType());
      headers.put(Headers.GOOD, Boolean.toString(answer.good()));
      if (!answer.gaps().isEmpty()) {
        headers.put(Headers.GAPS, Headers.encode(answer.gaps()));
      }
      if (!answer.until().isEmpty()) {
        headers.put(Headers.UNTIL, answer.until());
      }
    }
  }
}
