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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
 * actions, signals and halts each have their own threads, so no number of the others can keep a
 * halt waiting.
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

  private final ExecutorService reads = threads(64, MAX_WAITING);
  private final ExecutorService exports = threads(8, 0);
  private final ExecutorService streams = threads(32, 0);
  private final ExecutorService actions = threads(64, MAX_WAITING);
  private final ExecutorService signals = threads(64, MAX_WAITING);
  private final ExecutorService halts = Executors.newCachedThreadPool();

  /** A body is copied several times on its way to the nodes. */
  private final BodyRoom bodies = new BodyRoom(Runtime.getRuntime().maxMemory() / 16);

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
    List.of(reads, exports, streams, actions, signals, halts).forEach(ExecutorService::shutdownNow);
  }

  private static ExecutorService threads(int most, int queued) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            most,
            most,
            1,
            TimeUnit.MINUTES,
            queued == 0 ? new SynchronousQueue<>() : new ArrayBlockingQueue<>(queued));
    pool.allowCoreThreadTimeOut(true);
    return pool;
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
    private final AtomicLong roomTaken = new AtomicLong();

    Exchange(Request request, org.eclipse.jetty.server.Response response, Callback served) {
      this.request = request;
      this.response = response;
      connection = request.getConnectionMetaData().getConnection();
      done =
          Callback.from(
              () -> {
                bodies.giveBack(roomTaken.getAndSet(0));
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
        HttpCookie cookie =
            path.equals(Admission.SIGN_IN)
                ? admission.signIn(request, user)
                : admission.signOut(request);
        org.eclipse.jetty.server.Response.addCookie(response, cookie);
        send(Response.json(Map.of("user", user.name())));
      } else {
        Route route = router.find(user, request.getMethod(), path);
        if (post) {
          Admission.checkOrigin(
              request, route.kind() == Route.Kind.UPLOAD ? Route.BYTES : Response.JSON);
        }
        readBody(user, route);
      }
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
      long bytes = request.getLength() < 0 ? route.maxBodyBytes() : request.getLength();
      if (bytes > route.maxBodyBytes()) {
        throw tooLarge(route);
      } else if (bytes <= Route.MAX_JSON_BYTES) {
        readAndAnswer(user, route);
        return;
      }
      // It may wait for longer than a connection may idle. A read that stalls still times out.
      request.addIdleTimeoutListener(timeout -> false);

      bodies.take(
          bytes,
          () -> {
            roomTaken.set(bytes);
            attempt(() -> on(actions, () -> readAndAnswer(user, route)));
          });
    }

    private static Refusal tooLarge(Route route) {
      return new Refusal(413, "a request may have at most " + route.maxBodyBytes() + " bytes");
    }

    private void readAndAnswer(Users.User user, Route route) {
      ExecutorService threads =
          switch (route.kind()) {
            case READ -> reads;
            case EXPORT -> exports;
            case STREAM -> streams;
            case ACTION, UPLOAD -> actions;
            case SIGNAL -> signals;
            case URGENT -> halts;
          };
      Content.Source.asByteArrayAsync(
          request,
          route.maxBodyBytes(),
          Promise.Invocable.from(
              InvocationType.BLOCKING,
              (byte[] body, Throwable failure) ->
                  attempt(
                      () -> {
                        if (failure != null) {
                          throw failure instanceof IllegalStateException
                              ? tooLarge(route)
                              : new Refusal(400, "the request broke off");
                        }
                        waiting.remove(connection);
                        // The route has its own timeout, which may be longer than a connection may
                        // idle.
                        request.addIdleTimeoutListener(timeout -> false);

                        on(
                            threads,
                            () ->
                                deliver(
                                    route,
                                    router.answer(
                                        user,
                                        request.getMethod(),
                                        target(),
                                        body,
                                        request.getHeaders().get("Last-Event-ID"))));
                      })));
    }

    private URI target() {
      try {
        return new URI(request.getHttpURI().getPathQuery());
      } catch (URISyntaxException e) {
        throw new Refusal(400, "the address is malformed: " + e.getReason());
      }
    }

    private void on(ExecutorService threads, Step step) {
      try {
        threads.execute(() -> attempt(step));
      } catch (RejectedExecutionException full) {
        throw new Refusal(503, "the desk is busy with other requests of this kind; try again");
      }
    }

    private void deliver(Route route, Response answer) throws IOException {
      if (answer.length() != Response.UNKNOWN) {
        send(answer);
        return;
      }
      // Clients that do not read must leave threads for the others. These two have their own.
      if (route.kind() != Route.Kind.EXPORT && route.kind() != Route.Kind.STREAM) {
        undelivered.add(connection);
      }
      stream(answer);
    }

    /**
     * A body that fails is not closed, or the client would take the part for the whole. So it goes
     * in chunks even to a client that closes the connection. HTTP/1.0 has none, so until the body
     * is whole, whatever ends the connection resets it.
     */
    private void stream(Response answer) throws IOException {
      describe(answer);
      if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_0) {
        resetOnClose(true);
      } else {
        response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
      }
      try {
        answer.body().writeTo(whileAdmitted(Content.Sink.asOutputStream(response)));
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

    /** An answer that never ends must not outlast its user's revocation. */
    private OutputStream whileAdmitted(OutputStream sink) {
      return new FilterOutputStream(sink) {
        private long checkedNs = System.nanoTime();

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          if (System.nanoTime() - checkedNs > READMIT_NS) {
            checkedNs = System.nanoTime();
            if (admission.user(request).isEmpty()) {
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
      bodies.giveBack(roomTaken.getAndSet(0));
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
