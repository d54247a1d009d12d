package dev.twinlane.admin.client;

import dev.twinlane.host.Failures;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.Identity;
import dev.twinlane.host.TlsLink;
import dev.twinlane.io.BadInputException;
import dev.twinlane.io.Codec;
import dev.twinlane.io.Link;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.MalformedException;
import dev.twinlane.server.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Requests and their answers. A link carries one request at a time and is then kept for the next;
 * one whose answer is late is closed, so that the answer cannot be taken for another's.
 */
public final class Calls implements AutoCloseable {
  /** The host's thread ends each call by its deadline, unless the host itself has stopped. */
  private static final long GRACE_NS = 5_000_000_000L;

  private record Target(String endpoint, String service) {}

  private final Host host;

  /** Only the host's thread touches these. */
  private final List<Line> lines = new ArrayList<>();

  private volatile String stopped = "the operator's client has stopped";

  public Calls(Supplier<ClusterConfig> config, String name, Identity identity) {
    HostConfig hostConfig =
        new HostConfig(
            name,
            identity,
            null,
            endpoint -> config.get().dialAddress(name, endpoint),
            false,
            alarm -> {}, // the call that it concerns fails with the same words
            failure -> stopped = "the operator's client failed: " + Failures.reason(failure));
    host = Host.start(hostConfig, started -> this::expire);
  }

  public Call start(String endpoint, String service, byte[] request, Duration timeout) {
    if (request.length > Link.MAX_FRAME_BYTES) {
      throw new BadInputException("a request may have at most " + Link.MAX_FRAME_BYTES + " bytes");
    }
    Call call = new Call(request, Host.nowNs() + timeout.toNanos());
    host.execute(() -> freeLine(new Target(endpoint, service)).start(call));
    return call;
  }

  @Override
  public void close() {
    host.close();
  }

  private Line freeLine(Target target) {
    return lines.stream()
        .filter(line -> line.call == null && line.target.equals(target))
        .findFirst()
        .orElseGet(() -> new Line(target));
  }

  private long expire(long nowNs) {
    long dueNs = Long.MAX_VALUE;
    for (Line line : List.copyOf(lines)) {
      Call call = line.call;
      if (call != null && call.deadlineNs <= nowNs) {
        line.link.close();
        line.end("no answer in time");
      } else if (call != null) {
        dueNs = Math.min(dueNs, call.deadlineNs);
      }
    }
    return dueNs;
  }

  /** One request on its way. */
  public final class Call {
    private final byte[] request;
    private final long deadlineNs;
    private final CompletableFuture<byte[]> answer = new CompletableFuture<>();
    private volatile boolean sent;

    private Call(byte[] request, long deadlineNs) {
      this.request = request;
      this.deadlineNs = deadlineNs;
    }

    /** Completes, as a rule on the host's thread, when {@link #await} would not block. */
    CompletableFuture<?> ended() {
      return answer
          .handle((bytes, failure) -> true)
          .completeOnTimeout(true, deadlineNs + GRACE_NS - Host.nowNs(), TimeUnit.NANOSECONDS);
    }

    /** Returns whether {@link #await} would return at once. */
    boolean done() {
      return answer.isDone() || Host.nowNs() > deadlineNs + GRACE_NS;
    }

    /** Returns whether it has ended before any link could take it. */
    boolean neverSent() {
      return answer.isDone() && !sent;
    }

    /** Returns the answer, or says why there is none. */
    public <T> T await(Codec<T> codec) throws IOException {
      try {
        return codec.fromBytes(
            answer.get(deadlineNs + GRACE_NS - Host.nowNs(), TimeUnit.NANOSECONDS));
      } catch (ExecutionException e) {
        throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
      } catch (MalformedException e) {
        throw new IOException("its answer is malformed: " + e.getMessage(), e);
      } catch (TimeoutException e) {
        throw new IOException(stopped, e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("interrupted", e);
      }
    }
  }

  private final class Line implements LinkHandler {
    private final Target target;
    private final Link link;
    private boolean open;
    private @Nullable Call call;

    Line(Target target) {
      this.target = target;
      link = host.network().connect(target.endpoint, target.service, this);
      lines.add(this);
    }

    void start(Call next) {
      call = next;
      if (open) {
        next.sent = true;
        link.send(new UnsafeBuffer(next.request), 0, next.request.length);
      }
    }

    void end(String reason) {
      lines.remove(this);
      if (call != null) {
        call.answer.completeExceptionally(new IOException(reason));
      }
    }

    @Override
    public void onOpen(Link opened) {
      open = true;
      start(Objects.requireNonNull(call));
    }

    @Override
    public void onFrame(Link from, DirectBuffer buffer, int offset, int length) {
      Call answered = call;
      if (answered == null) {
        throw new MalformedException("an answer came with no request");
      }
      call = null;
      byte[] answer = new byte[length];
      buffer.getBytes(offset, answer);
      answered.answer.complete(answer);
    }

    @Override
    public void onClose(Link closed) {
      end(((TlsLink) closed).closeReason());
    }
  }
}
