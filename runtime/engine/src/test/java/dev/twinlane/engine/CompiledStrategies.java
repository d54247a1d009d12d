package dev.twinlane.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.twinlane.api.Strategy;
import dev.twinlane.engine.sandbox.StrategyCode;
import dev.twinlane.wire.Deployment;
import dev.twinlane.wire.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;

/** Compiles strategies, packs them as a user would, and runs them. */
abstract class CompiledStrategies {
  @TempDir Path directory;

  byte[] jar(String className, String source) throws IOException {
    Path file = Files.writeString(directory.resolve(className + ".java"), source);
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String classPath = System.getProperty("java.class.path");
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                errors,
                "--release",
                "17",
                "-proc:none",
                "-cp",
                classPath,
                file.toString());
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    return pack();
  }

  byte[] pack() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JarOutputStream jar = new JarOutputStream(bytes);
        Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        jar.putNextEntry(new JarEntry(file.getFileName().toString()));
        Files.copy(file, jar);
      }
    }
    return bytes.toByteArray();
  }

  StrategyCode code(String members, String onTick) throws IOException {
    String source =
        """
        import dev.twinlane.api.*;
        public class Mine implements Strategy { %s
          public void onTick(Context context, Tick tick) { %s }
        }
        """;
    return new StrategyCode(jar("Mine", source.formatted(members, onTick)));
  }

  static Replica afterTicks(Strategy strategy, long... prices) {
    Replica replica =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 1, strategy);
    List<TestLog.Quote> quotes =
        Arrays.stream(prices).mapToObj(p -> new TestLog.Quote(5, p)).toList();
    new Replayer(List.of(replica), new Replayer.Listener() {})
        .apply(new TestLog().ticks(quotes), 0);
    return replica;
  }

  static Replica afterOneTick(Strategy strategy, int rules) {
    Replica replica =
        Replica.start(TestLog.deployment(0, Deployment.Limits.DEFAULTS, 5), 1, strategy);
    Replayer replayer = new Replayer(List.of(replica), new Replayer.Listener() {});
    TestLog log = new TestLog();
    replayer.apply(log.entry(new Entry.Rules(rules, 0)), 0);
    replayer.apply(log.ticks(List.of(new TestLog.Quote(5, 1))), 0);
    return replica;
  }
}
