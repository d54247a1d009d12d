package dev.twinlane.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.gateway.FixSettings;
import dev.twinlane.host.Address;
import dev.twinlane.host.Host;
import dev.twinlane.host.HostConfig;
import dev.twinlane.host.Identity;
import dev.twinlane.io.Codec;
import dev.twinlane.io.LinkHandler;
import dev.twinlane.io.Names;
import dev.twinlane.node.admin.AdminMessage;
import dev.twinlane.server.ClusterConfig;
import dev.twinlane.server.ClusterFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An operator, and endpoints that answer it as a test says. */
public abstract class ScriptedNodes {
  static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path directory;
  ClusterConfig config;
  protected Operator operator;
  private final List<Host> hosts = new ArrayList<>();
  final List<String> heard = new CopyOnWriteArrayList<>();

  @BeforeEach
  public void open() throws IOException {
    config = TestCluster.write(directory, 7, venues());
    operator = new Operator(directory);
  }

  List<FixSettings> venues() {
    return List.of();
  }

  @AfterEach
  public void close() {
    operator.close();
    hosts.forEach(Host::close);
  }

  /** Runs an endpoint that answers as told, and not at all for null. */
  protected void serve(String endpoint, UnaryOperator<AdminMessage> script)
      throws InterruptedException {
    serve(endpoint, AdminMessage.SERVICE, AdminMessage.CODEC, script);
  }

  <T> void serve(String endpoint, String service, Codec<T> codec, UnaryOperator<T> script)
      throws InterruptedException {
    CountDownLatch listening = new CountDownLatch(1);
    LinkHandler handler =
        (link, buffer, offset, length) -> {
          T request = codec.decode(buffer, offset, length);
          heard.add(endpoint + " " + request.getClass().getSimpleName());
          T answer = script.apply(request);
          if (answer != null) {
            codec.send(link, answer);
          }
        };
    Identity identity = ClusterFiles.identity(directory, config, Names.nodeOf(endpoint));
    Address address = config.endpoint(endpoint).listen();
    hosts.add(
        Host.start(
            new HostConfig(
                endpoint,
                identity,
                address,
                any -> address,
                false,
                alarm -> {},
                Throwable::printStackTrace),
            host -> {
              host.network().listen(service, Names.OPERATOR::equals, handler);
              listening.countDown();
              return nowNs -> Long.MAX_VALUE;
            }));
    assertThat(listening.await(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isTrue();
  }
}
