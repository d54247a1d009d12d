package dev.twinlane.bench.aeron;

import dev.twinlane.lab.rig.SignalShell;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The JVMs of one run. They and their scratch directories go, however this process ends. */
final class Children implements Closeable {
  private final List<String> jvmOptions;
  private final SignalShell signalShell;
  private final List<Process> started = new ArrayList<>();

  Children(List<String> jvmOptions, List<Path> scratch) throws IOException {
    this.jvmOptions = jvmOptions;
    signalShell = new SignalShell(scratch);
  }

  /** Starts a JVM whose errors go to {@code log}. */
  Process start(Class<?> main, Path log, String... arguments) throws IOException {
    ProcessBuilder java =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    java.command().addAll(jvmOptions);
    java.command().addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    java.command().addAll(List.of(arguments));
    Process process = java.redirectError(log.toFile()).start();
    started.add(process);
    signalShell.watch(process.pid(), true);
    return process;
  }

  void signal(String signal, Process child) {
    signalShell.signal(signal, child.pid());
    if (signal.equals("KILL")) {
      signalShell.watch(child.pid(), false);
    }
  }

  @Override
  public void close() throws IOException {
    for (Process child : started) {
      child.destroyForcibly().onExit().join();
      signalShell.watch(child.pid(), false);
    }
    signalShell.close();
  }
}
