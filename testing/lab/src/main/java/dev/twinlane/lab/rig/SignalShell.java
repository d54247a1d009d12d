package dev.twinlane.lab.rig;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A shell that sends the signals that Java cannot. When its input ends, which it does however the
 * lab dies, it kills the lab's children, stopped ones too, and removes their scratch directories.
 */
public final class SignalShell implements Closeable {
  private static final String SCRIPT =
      """
      trap '' HUP INT PIPE TERM
      while read -r verb pids; do
        if [ "$verb" = watch ]; then watched=$pids; else kill -s "$verb" $pids; fi
        echo
      done
      if [ -n "$watched" ]; then kill -s KILL $watched; sleep 0.2; fi
      rm -rf -- "$@"
      """;

  private final Process shell;
  private final Writer requests;
  private final BufferedReader answers;
  private final Set<Long> watched = new TreeSet<>();
  private boolean closed;

  public SignalShell(List<Path> scratch) throws IOException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "watched=\n" + SCRIPT, "warden"));
    scratch.forEach(path -> command.add(path.toString()));
    shell = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    requests = shell.outputWriter();
    answers = shell.inputReader();
    ask("watch");
  }

  /** Adds a child to those that must not outlive the lab, or takes one off that has ended. */
  public synchronized void watch(long pid, boolean alive) {
    if (alive) {
      watched.add(pid);
    } else {
      watched.remove(pid);
    }
    ask(watched.stream().map(String::valueOf).collect(Collectors.joining(" ", "watch ", "")));
  }

  /** Returns once the signal, such as {@code STOP}, has been sent. */
  public synchronized void signal(String signal, long pid) {
    if (watched.contains(pid)) {
      ask(signal + " " + pid);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    requests.close();
    shell.onExit().join();
  }

  private void ask(String request) {
    try {
      if (!closed) {
        requests.append(request).append('\n').flush();
        answers.readLine();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("the lab's signalling shell is gone", e);
    }
  }
}
