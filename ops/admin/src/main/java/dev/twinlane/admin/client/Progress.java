package dev.twinlane.admin.client;

import dev.twinlane.host.Failures;
import dev.twinlane.io.BadInputException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far a request has got that takes several commands. Leaders judge each alone, so a race or a
 * fault can stop it halfway. Any thread may call it.
 *
 * @param <T> names a part of the request, such as a lane or a strategy
 */
public final class Progress<T> {
  private static final int MOST_NAMED = 50;

  private enum Stage {
    DONE("LOGGED"),
    UNANSWERED("NOT KNOWN"),
    NOT_DONE("NOT LOGGED");

    private final String label;

    Stage(String label) {
      this.label = label;
    }
  }

  /** One command, which is logged whole or not at all. */
  public interface Command {
    void give() throws IOException;
  }

  private final String noun;
  private final Map<T, Stage> stages = new LinkedHashMap<>();
  private @Nullable Exception failure;

  /** {@code noun} says what the parts are, in the plural. */
  public Progress(String noun, Collection<T> parts) {
    this.noun = noun;
    parts.forEach(part -> stages.put(part, Stage.NOT_DONE));
  }

  /** Gives the command for some parts, and notes what came of it. Returns whether it is logged. */
  public boolean attempt(Collection<T> parts, Command command) {
    try {
      command.give();
      note(parts, Stage.DONE);
      return true;
    } catch (BadInputException refused) {
      stop(refused);
    } catch (IOException unanswered) {
      note(parts, Stage.UNANSWERED);
      stop(unanswered);
    }
    return false;
  }

  /** Notes that parts which were done have been taken back. */
  void undone(Collection<T> parts) {
    note(parts, Stage.NOT_DONE);
  }

  private synchronized void note(Collection<T> parts, Stage stage) {
    parts.forEach(part -> stages.put(part, stage));
  }

  /** Notes a failure that logged nothing. The first is the one that is told. */
  public synchronized void stop(Exception cause) {
    failure = failure == null ? cause : failure;
  }

  public synchronized boolean hasStopped() {
    return failure != null;
  }

  synchronized boolean wasRefused() {
    return failure instanceof BadInputException;
  }

  synchronized List<T> done() {
    return at(Stage.DONE);
  }

  /** Throws if it has stopped: a {@link BadInputException} only if nothing has changed. */
  public synchronized void requireWhole() throws IOException {
    if (failure == null) {
      return;
    } else if (failure instanceof BadInputException refused
        && at(Stage.NOT_DONE).size() == stages.size()) {
      throw refused;
    } else if (failure instanceof IOException unanswered && stages.size() == 1) {
      throw unanswered;
    }
    List<String> sentences = new ArrayList<>(List.of(Failures.reason(failure)));
    for (Stage stage : Stage.values()) {
      List<T> parts = at(stage);
      if (!parts.isEmpty()) {
        sentences.add("%s, of the %s: %s".formatted(stage.label, noun, list(parts)));
      }
    }
    sentences.add("A repeat goes on from there");
    throw new IOException(String.join(". ", sentences), failure);
  }

  private List<T> at(Stage stage) {
    return stages.keySet().stream().filter(part -> stages.get(part) == stage).toList();
  }

  private String list(List<T> parts) {
    String more = parts.size() > MOST_NAMED ? " and " + (parts.size() - MOST_NAMED) + " more" : "";
    return parts.stream().limit(MOST_NAMED).map(String::valueOf).collect(Collectors.joining(", "))
        + more;
  }
}
