package dev.twinlane.bench;

import dev.twinlane.io.BadInputException;
import dev.twinlane.lab.rig.SignalShell;
import dev.twinlane.lab.rig.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * {@code twinlane lab run} as a child process. Its bulk data goes even if the run fails, because
 * the next run needs the disk.
 *
 * @param twinlane the command that runs Twinlane, without arguments
 */
record LabRun(List<String> twinlane, Path scenario) implements Series.Subject {
  private static final int BAD_INPUT = 2;

  @Override
  public void run(Path directory) throws IOException, InterruptedException {
    // Claiming clears an earlier run's report, and proves that the bulk data is ours to remove.
    Workspace space = Workspace.claim(directory);
    space.close();
    ProcessBuilder command = new ProcessBuilder();
    command.command().addAll(twinlane);
    command.command().addAll(List.of("lab", "run", scenario.toString(), "--out=" + space.root()));
    // The lab starts by emptying its logs directory.
    Path output = space.root().resolve("lab-output.log");
    try (SignalShell signalShell = new SignalShell(space.bulk())) {
      Process lab = command.redirectErrorStream(true).redirectOutput(output.toFile()).start();
      signalShell.watch(lab.pid(), true);
      int exitCode = lab.waitFor();
      signalShell.watch(lab.pid(), false);
      Path log = Files.move(output, space.log("lab"), StandardCopyOption.REPLACE_EXISTING);
      if (exitCode == BAD_INPUT) {
        throw new BadInputException("the lab refused to run: " + Files.readString(log).strip());
      }
    }
  }
}
