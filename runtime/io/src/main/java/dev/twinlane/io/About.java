package dev.twinlane.io;

import java.util.List;

/**
 * The strategies that an {@link Event} concerns, by name or by number as its teller knows them.
 *
 * @param all whether it concerns all that the teller serves: those of its lane, or of its worker
 */
public record About(boolean all, List<String> names, List<Integer> numbers) {
  public static final About NONE = new About(false, List.of(), List.of());
  public static final About ALL = new About(true, List.of(), List.of());

  /** Takes a strategy's name, or the {@code *} of a command for all. */
  public static About named(String name) {
    return name.equals("*") ? ALL : named(List.of(name));
  }

  public static About named(List<String> names) {
    return new About(false, names, List.of());
  }

  public static About numbered(int number) {
    return numbered(List.of(number));
  }

  public static About numbered(List<Integer> numbers) {
    return new About(false, List.of(), numbers);
  }
}
