package dev.twinlane.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class FollowFromNowTest {
  @Test
  void aStreamThatStartsDuringAnOutageHasAllSinceItsStart(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = new LocalCluster(directory)) {
      cluster.startOnDemoMarket();
      String jar =
          cluster.jar("idle", "Idle", "public class Idle implements dev.twinlane.api.Strategy {}");
      cluster.run("deploy --class Idle --home north --symbols S3 --name book" + jar).succeeded();
      cluster.run("open-market").succeeded();
      cluster.await("order book buy 1 S3 --market", "is filled");
      Path user = Files.createDirectory(directory.resolve("user"));
      for (String file : List.of("cluster.json", "credentials")) {
        Files.copy(directory.resolve(file), user.resolve(file));
      }
      ByteArrayOutputStream printed = new ByteArrayOutputStream();
      PrintStream out = new PrintStream(printed, true, StandardCharsets.UTF_8);
      Thread command =
          new Thread(
              () ->
                  Main.run(
                      out,
                      out,
                      "export",
                      "fills",
                      "--follow",
                      "--after",
                      "now",
                      "--cluster",
                      user.toString()));
      command.start();
      try {
        await(printed, "will be resumed");
        String id = cluster.await("order book buy 2 S3 --market", "is filled").split(" ", -1)[1];

        cluster.start("node --print-command", "north.desk");

        await(printed, id);
      } finally {
        command.interrupt();
      }
    }
  }

  private static void await(ByteArrayOutputStream printed, String text)
      throws InterruptedException {
    for (int i = 0; i < 1200 && !printed.toString(StandardCharsets.UTF_8).contains(text); i++) {
      Thread.sleep(100);
    }
    assertThat(printed.toString(StandardCharsets.UTF_8)).contains(text);
  }
}
